"""What an earlier job has left is not given up before something has taken its place."""

import json
import shutil

from harness import GRIDCAST, SOURCE, JobTest, main

WORKLOAD = """
name = "short"
seed = 1
timesteps = 4
grid = {shape = "1x2"}
checkpoint = {bytes = "1kB", every = 2}
step = [{op = "allreduce", bytes = "1kB"}]
"""


class TheOceansTileFiles(JobTest):
    def test_may_be_removed_as_soon_as_it_says_that_it_starts_from_them(self) -> None:
        shutil.copytree(SOURCE / "tests/jobs/stored/ocean-1", self.folder / "sea")
        ocean = "--", self.built("examples/ocean_model"), "sea", 10**6, 6
        first = self.launch("--grid", "2x2", "--latency", "5ms", *ocean)  # So its next save is far off.
        first.must_say("starting from step 50")
        first.end()
        for file in self.folder.glob("sea/tile-*"):
            file.unlink()
        second = self.launch("--grid", "2x2", *ocean)
        second.must_say("starting from step")
        self.assertNotIn("starting from step 0", second.output())


class AFinishedBenchmark(JobTest):
    def test_keeps_its_result_when_it_is_resumed(self) -> None:
        (self.folder / "job.toml").write_text(WORKLOAD)
        bench = GRIDCAST, "bench", "job.toml", "--job-name", "sea", "--checkpoint-folder", "disk"
        resume = *bench, "--resume", "--json", "result.json", "--timestep-log", "result.log"
        self.assertEnds(self.spawn(*bench, "--create"))
        self.assertEnds(self.spawn(*resume))
        results = {file.name: file.read_text() for file in self.folder.glob("result.*")}
        self.assertEqual(len(json.loads(results["result.json"])["timesteps"]), 4)
        self.assertIn("has finished", self.assertEnds(self.spawn(*resume)))
        self.assertEqual({file.name: file.read_text() for file in self.folder.glob("result.*")}, results)


if __name__ == "__main__":
    main()
