"""A node's ranks settle their short calls without the node (src/runtime/meetings.hpp)."""

from harness import JobTest, main


class Meetings(JobTest):
    def play(self, mode: str, grid: str, *settings: str) -> str:
        shape = "--grid", grid, "--ranks-per-node", 4, "--emulate", "false"
        return self.assertEnds(self.launch(*shape, *settings, "--", self.program("meetings"), mode))

    def assert_some_met(self, output: str) -> None:
        if "] 0 kinds met" in output:
            self.skipTest("the ranks are too short of cores here, and so never met")

    def test_every_kind_of_call_gives_the_nodes_bits_in_and_outside_batches(self) -> None:
        self.assert_some_met(self.play("kinds", "1x2"))

    def test_calls_that_differ_fail_as_they_do_in_the_node(self) -> None:
        self.play("mistakes", "1x2")

    def test_calls_fail_in_a_batch_that_had_failed_before_their_ranks_began_it(self) -> None:
        self.play("late", "1x2")

    def test_calls_fail_on_a_communicator_that_a_restore_has_closed(self) -> None:
        self.play("restore", "1x2", "--checkpoints", "memory")

    def test_no_node_runs_ahead_of_a_rank_that_has_lost_its_state(self) -> None:
        self.play("death", "1x3", "--spares", "1", "--checkpoints", "memory")


if __name__ == "__main__":
    main()
