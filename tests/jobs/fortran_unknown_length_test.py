"""An exact sum to which only some ranks give an assumed-size array."""
from fortran_harness import FortranTest, shows_only_with
from harness import known_issue, main, unsanitized


@unsanitized
class AnArrayWithoutALength(FortranTest):
    def test_is_summed_as_a_section(self) -> None:
        self.check("sums_without_a_length", "section")

    # journal/bugs/exact-sum-drops-an-assumed-size-array.md
    @shows_only_with("gfortran")
    @known_issue(
        "program's error",
        trigger="With gfortran, some ranks but not all give an exact sum `a(0:*)`, through an assumed-rank argument.",
        effect="It passes for empty, so the sum succeeds without it.",
        way_round="Pass a section, such as `a(0:n)`.")
    def test_is_not_left_out_of_an_exact_sum(self) -> None:
        self.check("sums_without_a_length", "whole")


if __name__ == "__main__":
    main()
