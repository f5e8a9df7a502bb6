"""Any trouble with a replay's record sends all back at worst, and kills nobody."""
import contextlib
import os
import re
import resource
from pathlib import Path

from harness import JobTest, Process, main, unsanitized, wait_until

RANKS = 4


def record_files(process: int) -> list[Path]:
    """Those that are long, and have no name."""
    files = []
    for link in *Path(f"/proc/{process}/fd").iterdir(), *Path(f"/proc/{process}/map_files").iterdir():
        with contextlib.suppress(OSError):
            if re.search(r"/#\d+ \(deleted\)", os.readlink(link)) and link.stat().st_size >= 20_000_000:
                files.append(link)
    return files


class ARecord(JobTest):
    def start(self, *arguments: object, shell: str = ":") -> Process:
        script = f'{shell}; echo "process $GRIDCAST_PROCESS is $$"; exec "$@"'
        return self.launch("--grid", "1x5", "--spares", 1, "--checkpoints", "memory", "--emulate", "false",
                           "--isolation-timeout", "10s", "--", "sh", "-c", script, "-",
                           self.program("keeps_long_records"), *arguments)

    def waiting(self, job: Process) -> list[int]:
        wait_until(lambda: job.output().count("waits") >= RANKS, "the timestep's calls")
        return [int(it) for it in re.findall(r"process (\d+) waits", job.output())]

    def assertOutlivesADeath(self, job: Process, calls: int) -> str:
        (self.folder / "go").touch()
        output: str = self.assertEnds(job)
        self.assertEqual(re.findall(r"total (\d+)", output), [str(calls * (calls + 1) // 2)] * RANKS, output)
        self.assertEqual(len(re.findall("was ended by|exited with", output)), 1, output)
        return output

    def test_that_cannot_be_read_sends_all_back(self) -> None:
        job = self.start("alltoall", 1, 40)
        for process in self.waiting(job):
            wait_until(lambda: record_files(process), "a record in a file")
            os.truncate(record_files(process)[0], 0)
        self.assertRegex(self.assertOutlivesADeath(job, 1), "all ranks go back .* cannot be read")

    @unsanitized
    def test_stays_within_a_limit_on_the_address_space(self) -> None:
        job = self.start("broadcast", 30, 40, shell="ulimit -v 1200000")
        self.waiting(job)
        self.assertOutlivesADeath(job, 30)

    @unsanitized
    def test_is_dropped_by_a_spare_that_finds_no_memory(self) -> None:
        hold = "[ $GRIDCAST_PROCESS = 0 ] && until [ -e limited ]; do sleep 0.05; done"
        # Threads that start after the limit is chosen would each take 64 MB of it for an arena.
        job = self.start("broadcast", 20, 40, shell=f"export MALLOC_ARENA_MAX=1; {hold}")
        job.must_say("process 4 is")
        spare = int(re.findall(r"process 4 is (\d+)", job.output())[0])
        status = Path(f"/proc/{spare}/status")
        wait_until(lambda: "Threads:\t1\n" not in status.read_text(), "the spare's node")
        limit = int(re.findall(r"VmSize:\s*(\d+)", status.read_text())[0]) * 1024 + 500_000_000
        resource.prlimit(spare, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))
        (self.folder / "limited").touch()
        self.waiting(job)
        resource.prlimit(spare, resource.RLIMIT_AS, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        self.assertIn("all ranks go back", self.assertOutlivesADeath(job, 20))


if __name__ == "__main__":
    main()
