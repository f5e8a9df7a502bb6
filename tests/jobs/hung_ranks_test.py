"""`rank-timeout` ends the node of a rank that the others wait for, and no other."""
from harness import JobTest, Process, known_issue, main

few_neighbours_wait = known_issue(
    "lost job or node", trigger="A machine's ranks hang together, or a hung rank has only idle spares beside it.",
    effect="`rank-timeout` ends no node, and the job waits for ever.", way_round="Kill the hung ranks.")
other_calls_go_on = known_issue(
    "lost job or node", trigger="A rank hangs with a request open, or while the others keep missing a deadline.",
    effect="`rank-timeout` never ends its node.", way_round="Kill the hung rank.")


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

    @few_neighbours_wait
    def test_a_hung_row_with_two_ranks_a_node_is_ended(self) -> None:
        self.assert_a_node_is_ended(self.hang(range(6, 12), "--grid", "4x3", "--spares", 3, "--ranks-per-node", 2))

    @few_neighbours_wait
    def test_a_hung_rank_between_two_spares_is_ended(self) -> None:
        self.assert_a_node_is_ended(self.hang(range(2, 3), "--grid", "1x5", "--spares", "1,3"))

    @other_calls_go_on
    def test_a_hung_rank_is_ended_though_the_others_have_a_deadline(self) -> None:
        self.assert_a_node_is_ended(self.play("deadline"))

    @other_calls_go_on
    def test_a_hung_rank_is_ended_though_it_has_a_request_open(self) -> None:
        self.assert_a_node_is_ended(self.play("request"))

    @known_issue("hang or refusal",
                 trigger="All ranks compute for longer than `rank-timeout`, and one has yet to start a request "
                         "that its neighbours have open.",
                 effect="That rank is killed, though nobody waits for it.",
                 way_round="Set `rank-timeout` above the longest time between two calls.")
    def test_a_rank_that_computes_as_long_as_the_others_is_not_ended(self) -> None:
        job = self.play("computing")
        job.must_say("at last")
        self.assertIn("succeeded on 4 ranks", job.output())


if __name__ == "__main__":
    main()
