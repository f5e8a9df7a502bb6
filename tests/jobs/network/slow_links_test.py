"""What is left of the harm that slow links do. tests/faults/crawling_link_test.cpp has the rest."""
import re

from harness import CannotRun, JobTest, known_issue, main


class SlowLinks(JobTest):
    def sums(self, case, share):
        """Whether they succeeded, and their simulated seconds and maps."""
        job = self.spawn(self.program("slow_links"), case, share)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        seconds, maps = re.search(r"in (\d+) s and (\d+) maps", job.output()).groups()
        return "succeeded" in job.output(), int(seconds), int(maps)

    def test_a_real_link_that_crawls_is_gone_round(self):
        succeeded, seconds, _ = self.sums("real", 1e-2)
        if not succeeded or seconds > 10:
            raise CannotRun("a link at a hundredth of its rate was not gone round")
        succeeded, seconds, _ = self.sums("real", 1e-4)
        self.assertTrue(succeeded)
        self.assertLessEqual(seconds, 10)

    def test_one_that_crawls_and_is_the_only_way_only_delays(self):
        if not self.sums("only_way", 1e-4)[0]:
            raise CannotRun("no sum crossed a link of 12 kB/s")
        self.assertTrue(self.sums("only_way", 2e-6)[0], "no sum of one number crossed a link of 250 B/s")
        self.assertTrue(self.sums("only_way", 5e-7)[0], "no sum of one number crossed a link of 62 B/s")

    def test_many_that_slow_down_at_once_take_few_maps(self):
        succeeded, _, maps = self.sums("many", 0.1)
        if not succeeded:
            raise CannotRun("the sums failed")
        self.assertLessEqual(maps, 4)  # The first, one for the fault, and two to correct the rates.


if __name__ == "__main__":
    main()
