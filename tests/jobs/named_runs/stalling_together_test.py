"""Nodes of a named run that keep stalling at the same moments, as those of one machine do."""
import contextlib
import json
import os
import signal
import time

from harness import GRIDCAST, CannotRun, JobTest, main, within


class NodesThatStallTogether(JobTest):
    def stall_two_until_one_goes(self, name: str) -> str:
        words = ("--job-name", name, "--checkpoint-folder", name, "--grid", "3x3", "--spares", 1, "--retire-below",
                 "60%", "--event-log", f"{name}.events", "--", self.program("saves_until_told"))
        (self.folder / "no-saves").unlink(missing_ok=True)
        if self.spawn(GRIDCAST, "create", *words).exit_code() != 0:
            raise CannotRun("the run was not created")
        job = self.spawn(GRIDCAST, "resume", *words)
        job.must_say("rank 4 is in process 4.")
        (self.folder / "no-saves").touch()
        events = map(json.loads, (self.folder / f"{name}.events").read_text().splitlines())
        victims = [os.pidfd_open(it["pid"]) for it in events if it["event"] == "start" and it["node"] in (0, 4)]
        for victim in victims:
            self.addCleanup(os.close, victim)

        def retirements_after_a_stall() -> int:
            for number, seconds in (signal.SIGSTOP, 0.95), (signal.SIGCONT, 0.05):
                for victim in victims:
                    with contextlib.suppress(ProcessLookupError):
                        signal.pidfd_send_signal(victim, number)
                time.sleep(seconds)
            return job.output().count("before the next save")

        within(40, retirements_after_a_stall)
        within(2, lambda: retirements_after_a_stall() > 1)
        job.end()
        return job.output()

    # journal/bugs/stalling-nodes-retire-together.md
    def test_retire_only_as_far_as_there_are_spares(self) -> None:
        for run in range(10):  # One may hear first that the other has gone, or be evicted on a busy host.
            said = self.stall_two_until_one_goes(f"sea-{run}")
            self.assertLessEqual(said.count("before the next save"), 1, said)


if __name__ == "__main__":
    main()
