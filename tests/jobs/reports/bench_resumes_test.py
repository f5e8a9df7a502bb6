"""`gridcast bench` as a named run, whose attempts go on from disk."""

import json
import re
import shutil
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
RESUME = ("--resume", *NAMED, "--timestep-log", "struck")


class ABenchmark(JobTest):
    def bench(self, *flags: object, workload: str = WORKLOAD) -> Process:
        (self.folder / "job.toml").write_text(workload)
        return self.spawn(GRIDCAST, "bench", "job.toml", *flags)

    def digests(self, log: str) -> list[tuple[int, str]]:
        path = self.folder / log
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [(it["timestep"], it["steps"][0]["digest"]) for it in map(json.loads, lines)]

    def kill_midway(self, workload: str) -> bool:
        """False if the disk was so slow that the job was nearly over by then."""
        shutil.rmtree(self.folder / "disk", ignore_errors=True)
        (self.folder / "struck").unlink(missing_ok=True)
        self.assertEnds(self.bench("--create", *NAMED, workload=workload))
        first = self.bench(*RESUME, "--log", "info", workload=workload)

        def has_confirmed_two() -> bool:  # The first is of timestep 0.
            return len(set(re.findall(r"\S+ is confirmed on disk", first.output()))) >= 2

        self.assertTrue(within(PATIENCE, lambda: has_confirmed_two() or first.exit_code(0) == 0), first.output())
        first.signal(signal.SIGKILL)
        first.end()
        return len(self.digests("struck")) < 36

    def test_goes_on_from_disk_with_the_digests_of_an_undisturbed_run(self) -> None:
        for step_time in "100ms", "1s":
            workload = WORKLOAD.replace("100ms", step_time)
            if self.kill_midway(workload):
                break
        else:
            self.fail("two checkpoints were not confirmed in 36 s")
        self.assertEnds(self.bench("--timestep-log", "calm", workload=workload))
        self.assertIn("went on from disk", self.assertEnds(self.bench(*RESUME, workload=workload)))
        self.assertEqual(sorted(set(self.digests("struck"))), self.digests("calm"))
        self.assertIn("has finished", self.assertEnds(self.bench(*RESUME, workload=workload)))

    def test_without_a_checkpoint_or_real_disks_is_refused(self) -> None:
        plain = WORKLOAD.replace("checkpoint =", "#")
        self.assertIn("needs a [checkpoint]", self.assertEnds(self.bench("--create", *NAMED, workload=plain), 2))
        simulated = self.bench("--simulate", "--checkpoints", "disk", *NAMED)
        self.assertIn("has no disks", self.assertEnds(simulated, 2))


if __name__ == "__main__":
    main()
