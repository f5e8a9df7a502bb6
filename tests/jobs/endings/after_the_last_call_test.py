"""A rank dies after the job's last call with data, while the others are finishing."""

import os
import re
import signal
import sys

from harness import JobTest, main, unsanitized, wait_until

SCRIPT = """
import os, pathlib, sys, time, gridcast, numpy
def work():
    if sys.argv[1]:
        print("counts", world.allreduce(1), "ranks", flush=True)
    if state["cell"] < 100:
        state["cell"] += 100
        world.save(state)
    total = world.allreduce(int(state["cell"]))
    print("has made its last call in process", os.getpid(), flush=True)
    while pathlib.Path(f"hold-{world.rank}").exists():
        time.sleep(0.01)
    print("has the result", total, flush=True)
    if sys.argv[1] == "unfinished":
        sys.exit()
with gridcast.join() as world:
    state = {"cell": numpy.array(world.rank)}
    world.survive(state, lambda: None, work)
"""


class ADeathAfterTheLastCall(JobTest):
    def start(self, *flags: object, mode: str = "", ranks: int = 5, python: bool = False) -> None:
        """Rank 1 has yet to write its result, and all others have."""
        if python:
            self.built("python")
        program = [sys.executable, "-c", SCRIPT] if python else [self.program("sums_after_its_last_save")]
        (self.folder / "hold-1").touch()
        self.size = ranks
        self.job = self.launch("--grid", "2x4", "--spares", 3, *(flags or ("--checkpoints", "memory")),
                               "--", *program, mode)
        wait_until(lambda: self.job.output().count("has the result") == ranks - 1, "the others' results")

    def processes_of_rank_1(self) -> list[str]:
        return re.findall(r"\[1\] has made its last call in process (\d+)\n", self.job.output())

    def await_life(self, life: int) -> None:
        wait_until(lambda: len(self.processes_of_rank_1()) > life or self.job.exit_code(0) is not None, "rank 1")

    def kill_rank_1(self, times: int = 1) -> None:
        for life in range(times + 1):
            self.await_life(life)
            if life < times and self.job.exit_code(0) is None:
                os.kill(int(self.processes_of_rank_1()[life]), signal.SIGKILL)
        (self.folder / "hold-1").unlink()

    def assert_each_rank_has_the_result(self) -> None:
        """Those that had written it before the death write it again."""
        results = re.findall(r"\[(\d+)\] has the result (\d+)", self.assertEnds(self.job))
        self.assertEqual(set(results), {(str(rank), results[0][1]) for rank in range(self.size)})
        self.assertEqual(results.count(("1", results[0][1])), 1)

    def test_is_made_good_as_often_as_there_are_spares(self) -> None:
        self.start()
        self.kill_rank_1(3)
        self.assert_each_rank_has_the_result()

    def test_is_made_good_with_checkpoints_on_disk(self) -> None:
        self.start("--checkpoints", "disk", "--checkpoint-folder", "disk")
        self.kill_rank_1(2)
        self.assert_each_rank_has_the_result()

    def test_is_made_good_on_nodes_of_two_ranks(self) -> None:
        self.start("--checkpoints", "memory", "--ranks-per-node", 2, ranks=10)
        self.kill_rank_1()
        results = set(re.findall(r"\[(\d+)\] has the result (\d+)", self.assertEnds(self.job)))
        self.assertEqual((len(results), len({total for _, total in results})), (10, 1), results)

    @unsanitized
    def test_is_made_good_in_python(self) -> None:
        self.start(python=True)
        self.kill_rank_1(2)
        self.assert_each_rank_has_the_result()

    def check_that_no_other_call_meets_the_last(self, python: bool) -> None:
        self.start(mode="greets", python=python)
        self.kill_rank_1()
        self.assert_each_rank_has_the_result()
        self.assertEqual(set(re.findall(r"counts (\d+) ranks", self.job.output())), {"5"})
        self.start(mode="unfinished", python=python)
        self.kill_rank_1()
        self.assertNotIn(self.job.exit_code(), (0, None), self.job.output())
        self.assertEqual(set(re.findall(r"counts (\d+) ranks", self.job.output())), {"5"})

    def test_mixes_no_call_that_follows_a_restore_with_the_last(self) -> None:
        self.check_that_no_other_call_meets_the_last(python=False)

    @unsanitized
    def test_mixes_no_calls_in_python(self) -> None:
        self.check_that_no_other_call_meets_the_last(python=True)

    def check_that_leavers_run_nothing_again(self, deaths: int, *flags: object, ranks: int = 5) -> None:
        self.start(*flags, mode="leaves", ranks=ranks)
        self.kill_rank_1(deaths)
        written = re.findall(r"\[(\d+)\] has the result", self.assertEnds(self.job))
        self.assertEqual(set(written), set(map(str, range(ranks))))
        # Rank 0 writes again only if it has died with rank 1.
        self.assertEqual(len(written), ranks + deaths * (ranks // 5 - 1), written)

    def test_is_made_good_by_ranks_that_leave_as_often_as_there_are_spares(self) -> None:
        self.check_that_leavers_run_nothing_again(3)

    def test_is_made_good_by_ranks_that_leave_with_checkpoints_on_disk(self) -> None:
        self.check_that_leavers_run_nothing_again(2, "--checkpoints", "disk", "--checkpoint-folder", "disk")

    def test_is_made_good_by_ranks_that_leave_on_nodes_of_two(self) -> None:
        self.check_that_leavers_run_nothing_again(1, "--checkpoints", "memory", "--ranks-per-node", 2, ranks=10)

    def test_with_no_spare_left_lets_the_others_end(self) -> None:
        self.start(mode="leaves")
        self.kill_rank_1(4)
        self.assertEnds(self.job, 128 + signal.SIGKILL)

    # journal/bugs/death-after-the-last-call-fails-the-job.md
    def test_is_made_good_long_after_the_last_save(self) -> None:
        self.start(mode="unsaved")
        self.kill_rank_1()
        self.assert_each_rank_has_the_result()


if __name__ == "__main__":
    main()
