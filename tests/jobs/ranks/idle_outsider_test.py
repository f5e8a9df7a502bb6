"""`rank-timeout`, and a rank that is no member of the communicator on which the others wait."""
import sys

from harness import SOURCE, JobTest, main, unsanitized


@unsanitized
class AnIdleOutsider(JobTest):
    def check(self, story: str) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--rank-timeout", "4s", "--",
                          sys.executable, SOURCE / "tests/jobs/python/waits_beside_a_writer.py", story)
        job.must_say("[0] has split")
        self.assertFalse(job.says("rank 0 has made no call"), job.output())
        self.assertEnds(job)

    def test_is_not_ended_while_the_others_go_on(self) -> None:
        self.check("goes-on")

    # journal/bugs/rank-timeout-ends-an-outsider.md
    def test_is_not_ended_while_the_others_wait_for_their_own(self) -> None:
        self.check("waits")


if __name__ == "__main__":
    main()
