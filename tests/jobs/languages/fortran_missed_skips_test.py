"""Failures after which the rest of a Fortran batch must be skipped, like any other."""
from fortran_harness import PROGRAMS, FortranTest
from harness import CannotRun, main, unsanitized


@unsanitized
class TheRestOfAFortranBatch(FortranTest):
    def is_skipped(self, case: str) -> None:
        for job in self.jobs(PROGRAMS / "missed_skips.f90", case):
            if job.exit_code() != 0:
                raise CannotRun(job.output())
            self.assertNotIn("went on", job.output())

    # journal/bugs/fortran-refused-restore-skips-nothing.md
    def test_is_skipped_after_a_refused_restore(self) -> None:
        self.is_skipped("restore")

    # journal/bugs/fortran-wait-on-another-thread-ends-skipping.md
    def test_is_skipped_after_another_thread_has_waited_for_its_request(self) -> None:
        self.is_skipped("thread")


if __name__ == "__main__":
    main()
