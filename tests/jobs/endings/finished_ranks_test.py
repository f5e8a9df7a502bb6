"""Faults after the last call of a job that keeps checkpoints."""
import os
import signal
import sys

from harness import GRIDCAST, SOURCE, JobTest, main, unsanitized, wait_until

LEFT_OUT_AS_IT_LEAVES = """
import os, pathlib, time, gridcast
world = gridcast.join()
if world.rank == 2:
    pathlib.Path("leaver").write_text(str(os.getpid()))
else:
    while not os.path.exists("go"):
        time.sleep(0.02)
    world.restore({})
"""

ENDS_WITHOUT_LEAVING = """
import os, sys, time, gridcast
world = gridcast.join()
try:
    world.restore({})
except gridcast.NoCheckpoint:
    time.sleep(float(sys.argv[1]) * world.rank)
    print("writes its result", flush=True)
    os._exit(0)
"""


@unsanitized
class FinishedRanks(JobTest):
    def status(self) -> str:
        asked = self.spawn(GRIDCAST, "status")
        asked.exit_code()
        return str(asked.output())

    # journal/bugs/finished-ranks-are-replaced.md
    def test_ranks_that_have_finished_do_not_run_again(self) -> None:
        self.built("python")
        job = self.launch("--grid", "1x5", "--spares", 2, "--restarts", 5, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/dies_after_the_last_call.py")
        wait_until((self.folder / "replaced-2").exists, "the takeover")
        wait_until(lambda: "2 left: nodes 2" in self.status(), "the dead node to return as a spare")
        (self.folder / "go").touch()
        job.must_say("rank 2 gives up")
        wait_until(lambda: job.output().count("join() is over") >= 6, "both spares to end or be given ranks")
        (self.folder / "enough").touch()
        self.assertEqual([file.name for file in self.folder.glob("replaced-*")], ["replaced-2"], job.output())
        output = self.assertEnds(job, 1)
        self.assertNotIn("overwrites its result", output)
        self.assertIn("has left it while others still make calls", output)

    def test_ranks_that_all_end_without_leaving_do_not_run_again(self) -> None:
        self.built("python")
        for seconds_apart in (0, 1):
            job = self.launch("--grid", "1x5", "--spares", 2, "--restarts", 1, "--checkpoints", "memory",
                              "--isolation-timeout", "3s", "--", sys.executable, "-c", ENDS_WITHOUT_LEAVING,
                              seconds_apart)
            self.assertIsNotNone(job.exit_code(), job.output())
            self.assertEqual(job.output().count("writes its result"), 3, job.output())

    def test_spares_on_several_machines_do_not_wait_for_ranks_that_ended_without_leaving(self) -> None:
        self.built("python")
        program = "import os, time, gridcast\nworld = gridcast.join()\nif world.rejoined: world.restore({})\n" \
                  "time.sleep(1 + world.rank)\nos._exit(0)"
        jobs = [self.launch("--grid", "3x2", "--spares", 2, "--checkpoints", "memory", "--isolation-timeout", "3s",
                            *self.cluster(machine, 3), "--", sys.executable, "-c", program) for machine in range(3)]
        for job in jobs:
            self.assertEnds(job, 1)

    def test_a_wait_for_a_spare_ends_although_a_rank_has_finished(self) -> None:
        self.built("python")
        job = self.launch("--grid", "1x3", "--checkpoints", "memory", "--isolation-timeout", "5s", "--",
                          sys.executable, "-c", LEFT_OUT_AS_IT_LEAVES)
        wait_until(lambda: "(leave)" in self.status(), "rank 2 to begin leaving")
        leaver = int((self.folder / "leaver").read_text())
        os.kill(leaver, signal.SIGSTOP)
        job.must_say("no spare is left for rank 2")
        os.kill(leaver, signal.SIGCONT)
        (self.folder / "go").touch()
        self.assertIn("the job was ended, because it had lost", self.assertEnds(job, 1))


if __name__ == "__main__":
    main()
