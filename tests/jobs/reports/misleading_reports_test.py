"""Reports that send an operator the wrong way."""
import json

from network.half_the_nodes_test import WAITS, kill_together
from harness import GRIDCAST, CannotRun, JobTest, known_issue, main, symptom, wait_until


class MisleadingReports(JobTest):
    def test_status_says_to_bring_the_lower_half_back(self) -> None:
        launchers = [self.launch("--grid", "2x1", *self.cluster(at, 2), "--state", f"state-{at}", "--event-log",
                                 f"events-{at}", "--", self.program("says_when_whole")) for at in (0, 1)]
        for rank, launcher in enumerate(launchers):
            launcher.must_say(f"[{rank}] whole")
        events = map(json.loads, (self.folder / "events-0").read_text().splitlines())
        kill_together([event["pid"] for event in events if event["event"] == "start"])
        launchers[1].must_say(WAITS)
        answers = []

        def misses_the_node() -> bool:
            status = self.spawn(GRIDCAST, "status", "state-1")
            status.exit_code()
            answers.append(status.output())
            return "Connection refused" in answers[-1] and "1 in a recovery" in answers[-1]

        wait_until(misses_the_node, "a status from the survivor")
        self.assertIn("--rejoin", answers[-1])

    # journal/bugs/a-punctual-rank-is-blamed-for-a-late-one.md
    @known_issue(
        "wrong report",
        trigger="One rank calls just before a deadline, and another just after it, less than a survey's time apart.",
        effect="`deadline_missed` can name the punctual rank, and not the late one.",
        way_round="Set a longer deadline.")
    def test_the_last_to_call_is_blamed_and_not_the_one_before(self) -> None:
        job = self.spawn(self.program("nearly_late"))
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        with symptom(r"punctual rank \d+ is blamed"):
            self.assertNotIn("punctual", job.output())


if __name__ == "__main__":
    main()
