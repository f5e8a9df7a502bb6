"""`gridcast bench` as a named run, whose attempts go on from disk."""

import json
import signal

from harness import GRIDCAST, PATIENCE, JobTest, Process, main, within

WORKLOAD = """
name = "resumes"
seed = 1
timesteps = 40
grid = {shape = "2x3", spares = "column"}
checkpoint = {bytes = "10kB", every = 2}
step = [{op = "allreduce", bytes = "8kB"}, {op = "compute", time = "100ms"}]
"""
NAMED = ("--job-name", "sea", "--checkpoint-folder", "disk")


class ABenchmark(JobTest):
    def bench(self, *flags: object, workload: str = WORKLOAD) -> Process:
        (self.folder / "job.toml").write_text(workload)
        return self.spawn(GRIDCAST, "bench", "job.toml", *flags)

    def digests(self, log: str) -> list[tuple[int, str]]:
        path = self.folder / log
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [(it["timestep"], it["steps"][0]["digest"]) for it in map(json.loads, lines)]

    def test_goes_on_from_disk_with_the_digests_of_an_undisturbed_run(self) -> None:
        self.assertEnds(self.bench("--timestep-log", "calm"))
        self.assertEnds(self.bench("--create", *NAMED))
        resume = ("--resume", *NAMED, "--timestep-log", "struck")
        first = self.bench(*resume)
        written: set[str] = set()

        def has_confirmed_two() -> bool:  # Only then is a third begun. The first is of timestep 0.
            written.update(it.name for it in (self.folder / "disk").glob("checkpoint-*"))
            return len(written) > 2

        self.assertTrue(within(PATIENCE, has_confirmed_two), first.output())
        first.signal(signal.SIGKILL)
        first.end()
        self.assertIn("went on from disk", self.assertEnds(self.bench(*resume)))
        self.assertEqual(sorted(set(self.digests("struck"))), self.digests("calm"))
        self.assertIn("has finished", self.assertEnds(self.bench(*resume)))

    def test_without_a_checkpoint_or_real_disks_is_refused(self) -> None:
        plain = WORKLOAD.replace("checkpoint =", "#")
        self.assertIn("needs a [checkpoint]", self.assertEnds(self.bench("--create", *NAMED, workload=plain), 2))
        simulated = self.bench("--simulate", "--checkpoints", "disk", *NAMED)
        self.assertIn("has no disks", self.assertEnds(simulated, 2))


if __name__ == "__main__":
    main()
