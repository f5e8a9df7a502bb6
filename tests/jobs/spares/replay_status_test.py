"""What `status`, its metrics and `story` say of replays. See programs/replayed.cpp."""
import json

from harness import GRIDCAST, JobTest, Process, main, wait_until

LONG_BLOCKS = """
name = "long"
seed = 1
timesteps = 3
grid = { shape = "2x3", spares = "column" }
checkpoint = { bytes = "1MB", replay = true, every = 3 }
step = [{ op = "scatter", bytes = "24MB" }, { op = "broadcast", bytes = "9MB" }]
fault = [{ kind = "kill", timestep = 2, after = "10ms", nodes = [1] }]
"""


class TheOperator(JobTest):
    def start(self, *words: str, flags: tuple[object, ...] = ()) -> Process:
        (self.folder / "hold").touch()
        job = self.launch("--grid", "3x4", "--spares", "column", "--checkpoints", "memory", "--save-every", 3,
                          "--state", "state", *flags, "--", self.program("replayed"), *words)
        job.must_say("holds")
        return job

    def status(self, *flags: str) -> str:
        return str(self.assertEnds(self.spawn(GRIDCAST, "status", "--patience", "300ms", "state", *flags)))

    def status_that_says(self, text: str) -> str:
        wait_until(lambda: text in self.status(), text)
        return self.status()

    def story_after(self, job: Process) -> str:
        (self.folder / "hold").unlink()
        self.assertEnds(job)
        return str(self.assertEnds(self.spawn(GRIDCAST, "story", "state")))

    def test_hears_that_a_death_was_replayed_and_that_the_next_would_be(self) -> None:
        job = self.start("4@4.3", "hold1@5.4")
        text = self.status_that_says("a death now would be replayed: 2 spares can")
        self.assertRegex(text, r"the last takeover, .* ago, was replayed in [\d.]+ m?s")
        replay = json.loads(self.status("--json"))["replay"]
        self.assertEqual((replay["would_replay"], replay["replayed"], replay["went_back"]), (True, 1, 0))
        self.assertGreater(replay["record_bytes"], 3 * 8 * 50_000)
        metrics = self.status("--prometheus")
        self.assertIn("gridcast_replay_ready{} 1\n", metrics)
        self.assertIn("gridcast_replays_total{} 1\n", metrics)
        self.assertRegex(self.story_after(job), r"went on, with no rank sent back, after a replay of [\d.]+ m?s")

    def test_hears_why_a_death_would_not_be_replayed(self) -> None:
        job = self.start("undeclared", "hold1@5.4")
        self.status_that_says("a death now would send all ranks back, since a timestep was not declared")
        self.assertIn("gridcast_replay_ready{} 0\n", self.status("--prometheus"))
        self.story_after(job)

    def test_hears_why_all_went_back(self) -> None:
        job = self.start("differs", "4@4.3", "hold1@7.4")
        why = "since the newcomer of rank 4 differs in collective"
        self.assertRegex(self.status_that_says("so far 0 replayed, and 1 sent all back"), f"back by .*, {why}")
        self.assertIn(f"went back to the checkpoint, {why}", self.story_after(job))

    def test_hears_how_far_behind_its_timesteps_the_job_is(self) -> None:
        job = self.start("hold1@5.4", flags=("--timestep-window", "100ms"))
        self.status_that_says("behind its clock")
        self.assertIn("gridcast_behind_seconds", self.status("--prometheus"))
        self.assertRegex(self.story_after(job), r"began a timestep, [\d.]+ m?s behind the clock")

    def test_hears_from_a_benchmark_of_a_replay_whose_blocks_were_long_enough_for_files(self) -> None:
        (self.folder / "long.toml").write_text(LONG_BLOCKS)
        self.assertEnds(self.spawn(GRIDCAST, "bench", "long.toml", "--json", "result.json"))
        result = json.loads((self.folder / "result.json").read_text())
        self.assertEqual(([it["replayed"] for it in result["takeovers"]], result["wrong_results"]), ([True], 0))

    def test_hears_from_a_benchmark_and_its_report_why_a_death_was_not_replayed(self) -> None:
        (self.folder / "long.toml").write_text(LONG_BLOCKS)
        bench = self.spawn(GRIDCAST, "bench", "long.toml", "--record-size", "1MB", "--json", "result.json")
        why = "a rank's record reached its share of `record-size`"
        self.assertIn(f"it was not replayed, since {why}", self.assertEnds(bench))
        result = json.loads((self.folder / "result.json").read_text())
        self.assertEqual([(it["replayed"], it["why_not_replayed"]) for it in result["takeovers"]], [(False, why)])
        self.assertEnds(self.spawn(GRIDCAST, "report", "result.json", "--output", "report.html"))
        self.assertIn("record reached its share", (self.folder / "report.html").read_text())


if __name__ == "__main__":
    main()
