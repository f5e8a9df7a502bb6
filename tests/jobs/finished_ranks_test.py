"""A death after the last call of a job with spares and checkpoints."""
import sys

from harness import GRIDCAST, SOURCE, JobTest, known_issue, main, unsanitized, wait_until


class FinishedRanks(JobTest):
    def status(self) -> str:
        asked = self.spawn(GRIDCAST, "status")
        asked.exit_code()
        return str(asked.output())

    # journal/bugs/finished-ranks-are-replaced.md
    @unsanitized
    @known_issue(
        "lost job or node",
        trigger="In a job with spares and `--restarts`, a rank dies after the last call, and is taken over "
                "before the others leave.",
        effect="Spares replace the finished ranks too. If they suffice for all, the job runs again from its "
               "checkpoint on disk, or else from the start, overwrites its results and exits with 0. "
               "If not, it fails, or keeps waiting for a spare, also without `--restarts`.",
        way_round="Save to disk and flush after the last timestep, and let results be safe to write twice.")
    def test_ranks_that_have_finished_do_not_run_again(self) -> None:
        self.built("python")
        job = self.launch("--grid", "1x5", "--spares", 2, "--restarts", 5, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/dies_after_the_last_call.py")
        wait_until((self.folder / "replaced-2").exists, "the takeover")
        wait_until(lambda: "2 left: nodes 2" in self.status(), "the dead node to return as a spare")
        (self.folder / "go").touch()
        job.must_say("rank 2 gives up")
        self.assertFalse(job.says("overwrites its result"), job.output())


if __name__ == "__main__":
    main()
