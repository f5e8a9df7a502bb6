"""After a restore a program reads what it would have read with no fault. Where that cannot be, it is refused."""
import re
import signal
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import SOURCE, JobTest, main, unsanitized

SPARES = "--grid", "2x3", "--spares", "column", "--checkpoints", "memory", "--save-every", 4
SHARED = "lie in the same memory"


def sum_of_feedback(ranks: int) -> int:
    heat, total = list(range(1, ranks + 1)), 0
    for step in range(10):
        heat = [it + total + step for it in heat]
        total = sum(heat)
    return total


class ASharedResult(JobTest):
    def check(self, case: str, *flags: object, ranks: int = 4) -> str:
        output = str(self.assertEnds(self.launch(*flags, "--", self.program("feeds_back"), case)))
        self.assertRegex(output, "goes on from [1-9]")
        self.assertEqual(re.findall(r"result (\d+)", output), [str(sum_of_feedback(ranks))] * ranks, output)
        return output

    def test_is_restored(self) -> None:
        self.check("early", *SPARES)

    def test_is_restored_for_each_of_a_nodes_ranks(self) -> None:
        self.check("early", *SPARES, "--ranks-per-node", 2, ranks=8)

    def test_is_restored_though_it_is_opened_after_the_restore(self) -> None:
        self.check("late", *SPARES, "--ranks-per-node", 2, ranks=8)

    def test_is_restored_for_a_replay(self) -> None:
        self.assertEqual(self.check("replayed", *SPARES, "--ranks-per-node", 2, ranks=8).count("goes on from"), 2)

    def test_is_saved_by_a_request(self) -> None:
        self.check("requests", *SPARES)

    def test_is_restored_from_disk_and_is_no_part_of_the_state_there(self) -> None:
        on_disk = "--grid", "2x2", "--checkpoints", "disk", "--checkpoint-folder", "sea", "--stop-signal", "USR1"
        self.assertEnds(self.launch(*on_disk, "--", self.program("feeds_back"), "stop"), 75)
        self.assertIn(b"gridcast:result:", b"".join(it.read_bytes() for it in self.folder.glob("sea/checkpoint-*/*")))
        self.check("stop", *on_disk)

    def test_is_left_out_if_the_job_says_so(self) -> None:
        on_disk = "--grid", "2x2", "--checkpoints", "disk", "--checkpoint-folder", "sea", "--stop-signal", "USR1"
        self.assertEnds(self.launch(*on_disk, "--save-shared-results", "false", "--", self.program("feeds_back"),
                                    "stop"), 75)
        parts = b"".join(it.read_bytes() for it in self.folder.glob("sea/checkpoint-*/*"))
        self.assertIn(b"heat", parts)
        self.assertNotIn(b"gridcast:result:", parts)


class PartsThatOverlap(JobTest):
    def in_python(self, case: str, code: int = 0) -> str:
        self.built("python")
        program = SOURCE / "tests/jobs/python/shares_its_levels.py"
        return str(self.assertEnds(self.launch(*SPARES, "--", sys.executable, program, case), code))

    def test_are_refused_with_no_fault(self) -> None:
        output = self.assertEnds(self.launch(*SPARES, "--", self.program("feeds_back"), "overlap"), 1)
        self.assertIn(f"`heat` and `first` of the state {SHARED}", output)

    @unsanitized
    def test_are_refused_in_python(self) -> None:
        self.assertIn(SHARED, self.in_python("start", 1))

    @unsanitized
    def test_only_in_mid_step_are_parted_for_the_restore(self) -> None:
        calm, struck = (re.findall(r"result (\S+)", self.in_python(case)) for case in ("calm", "mid-step"))
        self.assertEqual(len(calm), 4)
        self.assertEqual(struck, calm)


@unsanitized
class AForkedChild(JobTest):
    def test_never_reads_its_own_memory_in_place_of_a_shared_buffer(self) -> None:
        self.built("python")
        for ranks in 1, 2:
            job = self.launch("--grid", "1x2", "--ranks-per-node", ranks, "--", "sh", "-c", 'ulimit -c 0; exec "$@"',
                              "sh", sys.executable, SOURCE / "tests/jobs/python/writes_in_a_child.py")
            codes = re.findall(r"the child gave (\S+)", self.assertEnds(job))
            self.assertEqual(codes, [str(-signal.SIGSEGV)] * 8 * ranks)


@unsanitized
class AFortranArrayThatMoves(FortranTest):
    def test_is_never_saved_or_restored_at_its_old_place(self) -> None:
        for job in self.jobs(PROGRAMS / "moves_its_field.f90", checkpoints="memory"):
            self.assertEqual(self.assertEnds(job).count("passed"), 2)


if __name__ == "__main__":
    main()
