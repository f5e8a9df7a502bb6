"""examples/survive.cpp does what docs/api.md says of it."""
import json
import os
import signal

from harness import BUILD, JobTest, main


class SurviveExample(JobTest):
    def test_the_example_finishes_on_all_ranks_after_one_is_killed(self) -> None:
        events = self.folder / "events"
        job = self.launch("--grid", "2x3", "--restarts", 1, "--log", "debug", "--event-log", events,
                          "--", BUILD / "examples/survive")
        job.must_say("committed: epoch 1, subject 0, number 2,")
        starts = map(json.loads, events.read_text().splitlines())
        os.kill(next(start["pid"] for start in starts if start.get("rank") == 4), signal.SIGKILL)
        output = self.assertEnds(job)
        self.assertIn("failed: rank 4 at (1,1) left", output)
        self.assertIn("finished with 6 ranks", output)


if __name__ == "__main__":
    main()
