"""`rank-timeout` ends the node of a rank that the others wait for, and no other."""
import re

from harness import JobTest, Process, main


class HungRanks(JobTest):
    def assert_a_node_is_ended(self, job: Process) -> None:
        self.assertTrue(job.says("has made no call", 20), job.output())

    def hang(self, processes: range, *flags: object) -> Process:
        for process in processes:
            (self.folder / f"hang-{process}").touch()
        job = self.launch(*flags, "--checkpoints", "memory", "--rank-timeout", "4s",
                          "--", self.program("saves_until_told"))
        job.must_say("rank 0 is in process")
        return job

    def play(self, story: str) -> Process:
        job = self.launch("--grid", "2x2", "--rank-timeout", "4s", "--", self.program("hangs_or_computes"), story)
        job.must_say("rank 0 stops calling")
        return job

    def test_a_hung_row_with_two_ranks_a_node_is_ended(self) -> None:
        self.assert_a_node_is_ended(self.hang(range(6, 12), "--grid", "4x3", "--spares", 3, "--ranks-per-node", 2))

    def test_a_hung_rank_between_two_spares_is_ended(self) -> None:
        self.assert_a_node_is_ended(self.hang(range(2, 3), "--grid", "1x5", "--spares", "1,3"))

    def test_a_hung_rank_is_ended_though_the_others_have_a_deadline(self) -> None:
        self.assert_a_node_is_ended(self.play("deadline"))

    def test_a_hung_rank_is_ended_though_it_has_a_request_open(self) -> None:
        self.assert_a_node_is_ended(self.play("request"))

    def test_a_rank_that_computes_as_long_as_the_others_is_not_ended(self) -> None:
        job = self.play("computing")
        job.must_say("at last")
        self.assertIn("succeeded on 4 ranks", job.output())

    def test_a_hung_rank_is_ended_while_the_others_wait_for_a_request(self) -> None:
        self.assert_only_rank_0_is_ended(self.play("waiting"))

    def test_a_hung_rank_is_ended_while_the_others_test_a_request(self) -> None:
        self.assert_only_rank_0_is_ended(self.play("testing"))

    def assert_only_rank_0_is_ended(self, job: Process) -> None:
        self.assert_a_node_is_ended(job)
        job.must_say("rank 3 has computed")
        self.assertEqual(set(re.findall(r"rank (\d) has made no call", job.output())), {"0"}, job.output())

    def test_ranks_that_compute_are_not_ended_for_one_that_waits(self) -> None:
        job = self.play("serving")
        job.must_say("at last")
        self.assertIn("succeeded on 4 ranks", job.output())


if __name__ == "__main__":
    main()
