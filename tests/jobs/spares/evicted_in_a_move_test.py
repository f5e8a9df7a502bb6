"""A node is paused, and so evicted, in a save that moves another node's rank."""
import os
import re
import signal
import sys

from harness import GRIDCAST, SOURCE, CannotRun, JobTest, main, unsanitized, wait_until

MOVERS, ENTRUST = 8, 9  # Steps of src/checkpoint/hand_over.cpp, counted from the job's first.


@unsanitized
class ASaveThatMovesARank(JobTest):
    def has_one_outcome(self, step: int) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--spares", "4,5", "--checkpoints", "memory", "--state", "state", "--",
                          sys.executable, SOURCE / "tests/jobs/python/pauses_in_a_move.py", step)

        def outcomes() -> list[str]:
            return re.findall(r"the save gave (\w+)\n", job.output())

        wait_until(lambda: job.output().count("is process") == 4, "the first checkpoint")
        retire = self.spawn(GRIDCAST, "retire", 1, "state")
        if retire.exit_code() != 0:
            raise CannotRun(retire.output())
        (self.folder / "go").touch()
        wait_until(lambda: len(outcomes()) == 3, "the others' outcomes")
        os.kill(int(re.findall(r"rank 3 is process (\d+)\.", job.output())[0]), signal.SIGCONT)
        wait_until(lambda: len(outcomes()) == 4, "the evicted node's outcome")
        self.assertEqual(len(set(outcomes()) - {"Moved", "Evicted"}), 1, job.output())

    def test_has_one_outcome_if_a_node_is_evicted_before_the_copies(self) -> None:
        self.has_one_outcome(MOVERS)

    def test_has_one_outcome_if_a_node_is_evicted_after_the_copies(self) -> None:
        self.has_one_outcome(ENTRUST)


if __name__ == "__main__":
    main()
