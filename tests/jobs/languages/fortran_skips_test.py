"""A Fortran batch never computes on past a call that has failed, and has one outcome."""
import re

from fortran_harness import PROGRAMS, FortranTest
from harness import main

MISMATCH = r"rank 1 at \S+ made a different call"


class SkipsInFortran(FortranTest):
    def check(self, case: str, failure: str = MISMATCH, ranks: int = 4) -> None:
        for job in self.jobs(PROGRAMS / "skips.f90", case, grid="2x2"):
            output = self.assertEnds(job)
            self.assertEqual(output.count("passed"), ranks, output)
            outcomes = re.findall("the batch: (.*)", output)
            self.assertEqual(outcomes, outcomes[:1] * ranks)
            self.assertRegex(outcomes[0], rf"^collective \d \(batch\) of world/whole failed: {failure}")

    def test_the_outer_batchs_failure_leaves_an_inner_batch_too(self) -> None:
        self.check("inner_batch")

    def test_a_call_through_a_reopened_handle_leaves_the_batch(self) -> None:
        self.check("reopened")

    def test_a_finished_request_of_an_inner_batch_holds_no_skip_back(self) -> None:
        self.check("inner_request")

    def test_a_skip_that_a_request_held_back_comes_at_its_wait(self) -> None:
        self.check("open_request")

    def test_the_outer_batchs_request_holds_back_no_skip_of_an_inner_batch(self) -> None:
        self.check("outer_request")

    def test_a_skip_abandons_a_batch_that_was_begun_inside(self) -> None:
        self.check("begun_inside")

    def test_a_failure_on_another_communicator_fails_the_batch_and_is_named(self) -> None:
        self.check("other_communicator", "rank 2 .* made a different call: in the batch's call 0 on world/other")

    def test_the_failure_of_a_request_from_before_the_batch_fails_it_and_is_named(self) -> None:
        self.check("earlier_request", "it was refused .* since collective 0 .* of world/other .* different call")

    def test_a_change_of_another_communicators_members_is_the_batchs_outcome(self) -> None:
        self.check("earlier_death", r"rank 3 at \(1,1\) left", ranks=3)

    def test_abandoning_a_batch_from_inside_leaves_it(self) -> None:
        self.check("abandoned", "it was refused on rank 1 .* abandoned")

    def test_a_batch_that_was_abandoned_inside_has_one_outcome(self) -> None:
        self.check("abandoned_with_an_outcome", "it was refused on rank 1 .* abandoned")


if __name__ == "__main__":
    main()
