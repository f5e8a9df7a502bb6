"""After a restore a program reads what it would have read with no fault. Where that cannot be, it is refused."""
import re
import signal
import sys

from fortran_harness import PROGRAMS, FortranTest, compiler_is
from harness import SOURCE, JobTest, known_issue, main, symptom, unsanitized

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

    def test_that_is_closed_or_still_zero_changes_no_requests_size(self) -> None:
        self.check("spare", *SPARES)

    def test_that_a_request_has_yet_to_write_refuses_a_save(self) -> None:
        output = self.assertEnds(self.launch(*SPARES, "--", self.program("feeds_back"), "unwritten"), 1)
        self.assertIn("overlaps the output of the request", output)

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
class AFailedRequestOnPaddedRecords(JobTest):
    def test_holds_up_no_call_after_the_restore(self) -> None:
        self.built("python")
        job = self.launch(*SPARES, "--", sys.executable, SOURCE / "tests/jobs/python/keeps_a_failed_request.py")
        self.assertEqual(self.assertEnds(job).count("the depth is 7.0"), 4)


@unsanitized
class AResultInAFailuresCycle(JobTest):
    def test_changes_no_requests_size_after_the_restore(self) -> None:
        self.built("python")
        job = self.launch(*SPARES, "--", sys.executable, SOURCE / "tests/jobs/python/sums_on_a_worker.py")
        self.assertEqual(self.assertEnds(job).count("the heat is 625.0"), 4)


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

    def test_is_watched_beside_an_allocator_that_the_program_brings(self) -> None:
        if not compiler_is("gfortran", newest=12):
            self.skipTest("only the system's compiler is sure to have AddressSanitizer")
        ring = self.compile(SOURCE / "examples/ring.f90", "-O0", "-fsanitize=address", "-static-libasan")
        watcher = self.compile(PROGRAMS / "moves_its_field.f90", "-O0", "-fsanitize=address")
        for program in ring, watcher:
            self.assertEnds(self.launch("--grid", "1x2", "--checkpoints", "memory", "--", program,
                                        variables={"ASAN_OPTIONS": "detect_leaks=0"}))

    @known_issue("wrong result", cause="program",
                 trigger="In C or Fortran, two arrays of a state are swapped, by pointers or `move_alloc`, and a call "
                         "fails or saves before the state is made anew.",
                 effect="A restore gives each the other's values.",
                 way_round="Make the state anew in the very next statement.")
    def test_is_not_saved_under_anothers_name(self) -> None:
        job = self.launch("--grid", "1x2", "--checkpoints", "memory", "--",
                          self.compile(PROGRAMS / "moves_its_field.f90"), "swap")
        with symptom("expected each level under its own name"):
            self.assertEnds(job)


if __name__ == "__main__":
    main()
