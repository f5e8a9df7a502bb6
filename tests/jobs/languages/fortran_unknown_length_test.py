"""An exact sum to which some ranks, or all, give an assumed-size array."""
import string

from fortran_harness import PROGRAMS, DoesNotCompile, FortranTest
from harness import main, unsanitized

SUM = "call world%allreduce(values, total, gridcast_exact, outcome)"
START = ("call world%start(gridcast_allreduce, request, gridcast_buffer(values), &\n"
         "gridcast_buffer(total), gridcast_exact)\ncall request%wait(outcome)")


# journal/bugs/exact-sum-drops-an-assumed-size-array.md
@unsanitized
class FortranArrayWithoutALength(FortranTest):
    def verdicts(self, call: str, call_of_any_rank: str = "", *arguments: str) -> set[str]:
        source = self.folder / "sums.f90"
        template = string.Template((PROGRAMS / "sums_without_a_length.f90.in").read_text())
        source.write_text(template.substitute(call=call, call_of_any_rank=call_of_any_rank))
        return {" ".join(line.split()[-2:]) for job in self.jobs(source, *arguments)
                for line in self.assertEnds(job).splitlines()}

    def test_is_summed_as_a_section(self) -> None:
        self.assertEqual(self.verdicts(SUM.replace("values", "values(0:1)")), {"summed 3"})

    def test_is_summed_as_a_section_of_a_selected_rank(self) -> None:
        selected = f"select rank (values)\nrank (1)\n{SUM}\nend select"
        self.assertEqual(self.verdicts("call sum_any_rank(values(0:1))", selected), {"summed 3"})

    def test_is_not_left_out_of_an_exact_sum(self) -> None:
        with self.assertRaisesRegex(DoesNotCompile, "(?i)assumed.size|no specific subroutine"):
            self.verdicts(SUM)
        with self.assertRaisesRegex(DoesNotCompile, "(?i)no (matching )?specific"):
            self.verdicts("call sum_any_rank(values)", SUM)

    def test_is_not_left_out_of_a_request_by_some_ranks_or_all(self) -> None:
        for arguments in [], ["all"]:
            try:
                self.assertEqual(self.verdicts(START, "", *arguments), {"refused 7"})
            except DoesNotCompile as error:
                self.assertRegex(str(error), "(?i)assumed.size|function for the generic .gridcast_buffer")


if __name__ == "__main__":
    main()
