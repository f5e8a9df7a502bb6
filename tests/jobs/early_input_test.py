"""However a spare reads standard input before join(), it finds the real bytes, and no sum is wrong."""

import re
import sys

from harness import SOURCE, Process, main, unsanitized, wait_until
from shares_harness import SharesTest

REFUSAL = "Read it after join()"
# Each gives the first bytes. Ranks other than 0 have /dev/null, on which some of them fail.
WAYS = {
    "read": "os.read(0, 9)",
    "pread": "os.pread(0, 9, 0)",
    "rewind": "os.lseek(0, 0, os.SEEK_SET) or os.read(0, 9)",
    "mmap": "mmap.mmap(0, 0, prot=mmap.PROT_READ)[:9]",
    "sendfile": "os.sendfile(into, 0, 0, 9) and os.read(out, 9)",
    "splice": "os.splice(0, into, 9, offset_src=0) and os.read(out, 9)",
    "/dev/stdin": "open('/dev/stdin', 'rb').read(9)",
    "/proc/self/fd/0": "open('/proc/self/fd/0', 'rb').read(9)",
    "a child": "subprocess.check_output(['head', '-c9', '/dev/stdin'])",
    "put aside": "(os.pread(0, 9, 0), os.dup2(os.open(os.devnull, os.O_RDONLY), 0))[0]",
}
READING = """import mmap, subprocess
out, into = os.pipe()
given = b""
with contextlib.suppress(OSError):
    given = {way} or b""
print("found", given.hex() or "nothing", flush=True)
GAIN = 1 + int(given.strip(bytes(1)) or 0)"""


@unsanitized
class ASpareThatReadsEarly(SharesTest):
    def after_losing(self, rank: int, way: str, size: int = 9) -> Process:
        self.built("python")
        script = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text()
        script = script.replace("sys.stdin.read()", '""').replace("GAIN = 1", READING.format(way=way))
        with open(self.replace("input", "1000".ljust(9)), "rb+") as given:
            given.truncate(size)
            job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--",
                              sys.executable, self.replace("model.py", script), stdin=given)
        wait_until(lambda: job.output().count("the sum is") > 3 and self.lives(rank, job), "the first save")
        self.assertEqual(sorted(re.findall(r"found (\w+)", job.output())),
                         2 * [b"1000".ljust(9).hex()] + 2 * ["nothing"])
        self.kill(rank, job)
        return job

    def assert_is_refused(self, job: Process) -> None:
        wait_until(lambda: REFUSAL in job.output() or job.output().count(" is process ") > 3, "the spare's fate")
        self.assertIn(REFUSAL, job.output())
        self.assertEnds(job, 1)
        self.assertEqual(set(self.sums(job)), {1003})

    def test_takes_no_other_rank_than_0(self) -> None:
        for name, way in WAYS.items():
            with self.subTest(name):
                self.assert_is_refused(self.after_losing(1, way))

    def test_takes_rank_0(self) -> None:
        job = self.after_losing(0, WAYS["mmap"])
        wait_until(lambda: len(self.lives(0, job)) > 1 or REFUSAL in job.output(), "the spare's fate")
        self.assert_go_on(job, sums={1003})

    def test_takes_no_rank_if_the_file_is_too_long_to_copy(self) -> None:
        for rank in 0, 1:
            self.assert_is_refused(self.after_losing(rank, WAYS["pread"], size=17 << 20))


if __name__ == "__main__":
    main()
