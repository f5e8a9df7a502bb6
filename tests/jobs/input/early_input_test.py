"""However a spare reads standard input before join(), whoever holds a rank has found that rank's input."""

import re
import sys

from harness import SOURCE, Process, main, unsanitized, wait_until
from shares_harness import SharesTest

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
UNTIMED_WAYS = {
    "pread": "fcntl.fcntl(0, fcntl.F_SETFL, os.O_NOATIME) or os.pread(0, 9, 0)",
    "pread, and the flag cleared": "(fcntl.fcntl(0, fcntl.F_SETFL, os.O_NOATIME), os.pread(0, 9, 0), "
                                   "fcntl.fcntl(0, fcntl.F_SETFL, 0))[1]",
    "mmap": "fcntl.fcntl(0, fcntl.F_SETFL, os.O_NOATIME) or mmap.mmap(0, 0, prot=mmap.PROT_READ)[:9]",
    "mmap, opened anew": "mmap.mmap(os.open('/dev/stdin', os.O_NOATIME), 0, prot=mmap.PROT_READ)[:9]",
    "mmap, opened and closed": "(mmap.mmap(anew := os.open('/dev/stdin', os.O_NOATIME), 0, prot=mmap.PROT_READ)[:9], "
                               "os.close(anew))[0]",
    "a child": "subprocess.check_output(['dd', 'if=/dev/stdin', 'iflag=noatime', 'status=none'])",
}
READING = """import fcntl, mmap, subprocess
out, into = os.pipe()
given = b""
with contextlib.suppress(OSError):
    given = {way} or b""
print("found", given.hex() or "nothing", flush=True)
GAIN = 1 + int(given.strip(bytes(1)) or 0)"""


@unsanitized
class ASpareThatReadsEarly(SharesTest):
    def after_losing(self, rank: int, way: str) -> Process:
        self.built("python")
        script = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text()
        script = script.replace("sys.stdin.read()", '""').replace("GAIN = 1", READING.format(way=way))
        with open(self.replace("input", "1000".ljust(9)), "rb") as given:
            job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--",
                              sys.executable, self.replace("model.py", script), stdin=given)
        wait_until(lambda: job.output().count("the sum is") > 3 and self.lives(rank, job), "the first save")
        self.assertEqual(sorted(re.findall(r"found (\w+)", job.output())),
                         [b"1000".ljust(9).hex()] + 3 * ["nothing"])
        self.assert_comes_back(rank, job)
        return job

    def check(self, rank: int, way: str) -> None:
        job = self.after_losing(rank, way)
        self.assert_go_on(job, sums={1003})
        job.end()

    def test_takes_rank_1(self) -> None:
        for name, way in WAYS.items():
            with self.subTest(name):
                self.check(1, way)

    def test_takes_rank_0(self) -> None:
        self.check(0, WAYS["mmap"])

    def test_takes_rank_1_if_it_leaves_the_time_of_access(self) -> None:
        for name, way in UNTIMED_WAYS.items():
            with self.subTest(name):
                self.check(1, f"os.path.isfile('/dev/stdin') and ({way})")

    def test_takes_either_rank_if_it_hides_a_mapping(self) -> None:
        way = f"os.path.isfile('/dev/stdin') and ({UNTIMED_WAYS['mmap']}, fcntl.fcntl(0, fcntl.F_SETFL, 0))[0]"
        self.check(1, way)
        self.check(0, way)

    def test_may_open_its_input_anew_and_close_it(self) -> None:
        self.check(1, "os.close(os.open('/dev/stdin', os.O_RDONLY)) or "
                      "os.path.isfile('/dev/stdin') and open('input', 'rb').read()")


class ALongFile(SharesTest):
    """Each wrapper that finds an input keeps its end for all ranks, and prints its checksum."""

    WRAPPER = 'if [ -s /dev/stdin ]; then tail -c 5 | tee gain | cksum; fi; exec ./model < /dev/null'

    def job_with(self, size: int) -> Process:
        with open(self.folder / "input", "wb+") as given:
            given.seek(size - 5)
            given.write(b"1000\n")
            given.seek(0)
            job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--",
                              "sh", "-c", self.WRAPPER, stdin=given)
        self.must_go_on(job)
        self.assertEqual((self.folder / "gain").read_text(), "1000\n")
        self.assertEqual(len(set(re.findall(r"\] (\d+) 5\n", job.output()))), 1, job.output())
        return job

    def test_is_whole_on_a_spare(self) -> None:
        job = self.job_with(65 << 20)
        self.assert_comes_back(0, job)
        self.assert_go_on(job, sums={3})

    def test_is_empty_for_another_rank_however_long(self) -> None:
        job = self.job_with(1025 << 20)
        self.assert_comes_back(1, job)
        self.assert_go_on(job, sums={3})

    def test_is_whole_for_rank_0_however_long(self) -> None:
        job = self.job_with(1025 << 20)
        self.assert_comes_back(0, job)
        self.assert_go_on(job, sums={3})
        first, second = re.findall(r"\] (\d+) 5\n", job.output())
        self.assertEqual(second, first)


if __name__ == "__main__":
    main()
