"""Awkward Fortran arguments are moved rightly, or are refused."""
import math
import re
import string
from typing import NamedTuple

from fortran_harness import PROGRAMS, DoesNotCompile, FortranTest, compiler_is, shows_only_with
from harness import CannotRun, known_issue, main, symptom

# Each call, and what it must assign to its argument @.
COPIES = {
    "call world%broadcast(@, 0, outcome)": "first",
    "call world%scatter([second, first], @, 0, outcome=outcome)": "theirs",
    "call world%gather(@, both, 1, outcome=outcome)": "mine",
    "call world%allgather(@, both, outcome=outcome)": "mine",
}
SUMS = {
    "call world%allreduce(mine, @, gridcast_sum, outcome)": "first + second",
    "call world%allreduce(@, @, gridcast_sum, outcome)": "first + second",
    "call world%allreduce_in_place(@, gridcast_sum, outcome)": "first + second",
    "call world%reduce_in_place(@, gridcast_sum, 1, outcome)": "first + rank*second",
}
REQUESTS = {
    "call world%start(gridcast_broadcast, request, &\n gridcast_buffer(@), gridcast_buffer(@))\n"
    "call request%wait(outcome)": "first",
}
RIGHT, REFUSED, CRASHED = "right", "refused", "a crash of the compiler"
NAME = "character(8)"

loses_the_spacing = known_issue(
    "wrong result",
    cause="compiler",
    trigger="gfortran passes a pointer such as `field => cells%salt` to your own dummy argument `x(:)`, or "
            "`cells%salt` to one of `class(*)`.",
    effect="It loses the spacing, so a call on `x` moves other parts of `cells`.",
    way_round="Pass `cells%salt` itself, to a dummy argument of its own type.")
deferred_length = known_issue(
    "wrong result",
    cause="compiler",
    trigger="gfortran passes a section of a deferred-length character array, such as `names(2:3)`, or a component "
            "`character(:), pointer :: names(:)`.",
    effect="The section has the wrong address, and the component the wrong length. The call moves the wrong strings.",
    way_round="Pass the whole array, or the pointer's target.")
reads_other_parts = known_issue(
    "wrong result",
    cause="compiler",
    trigger="gfortran is given `associate (a => view%salts)` for a pointer to a part, or "
            "`grid(salts=cells%salt)` for an allocatable component.",
    effect="The program itself then reads other parts of `cells`, and gives a call those.",
    way_round="Use `view%salts` itself, and assign to the component.")


class Argument(NamedTuple):
    text: str
    kind: str = "real(8)"
    shape: tuple[int, ...] = (3,)
    target: str = ""  # Of a pointer: the same elements, named without it.


class FortranArguments(FortranTest):
    def verdict(self, calls: dict[str, str], argument: Argument) -> str:
        kind, shape, plain = argument.kind, argument.shape, argument.target or argument.text
        steps = ""
        for call, result in calls.items():
            name = re.findall(r"(\w+)\(", call)[0]
            gathers = {"gather": "rank == 1", "allgather": ".true."}.get(name, ".false.")
            steps += (f"{plain} = {result}\ncall expect_that()\n{call.replace('@', argument.text)}\n"
                      f"call judge('{name}', {gathers})\n")
        bounds = f"({','.join(map(str, shape))})" if shape else ""
        source = self.folder / "argument.f90"
        source.write_text(string.Template((PROGRAMS / "argument.f90.in").read_text()).substitute(
            calls=steps, plain=plain, type=kind, size=math.prod(shape),
            dummy=re.sub(r"character\(\d+", "character(*", kind), colons=re.sub(r"\d+", ":", bounds),
            shape=bounds, equals=".eqv." if "logical" in kind else "=="))
        verdicts: set[str] = set()
        try:
            for job in self.jobs(source):
                if job.exit_code() != 0 or job.output().count("verdict:") != 2 * len(calls):
                    raise CannotRun(job.output())
                print(job.output())
                verdicts.update(re.findall(r"verdict: (\w+)", job.output()))
        except DoesNotCompile as error:
            if "internal compiler error" in str(error):
                return CRASHED
            raise
        return " and ".join(sorted(verdicts))

    def expect(self, argument: Argument, gfortran: str = RIGHT) -> None:
        """For the blocking calls. flang packs whatever is not contiguous, so there all must be right."""
        calls = COPIES | SUMS if argument.kind in ("real", "real(8)", "complex(8)", "integer") else COPIES
        self.assertEqual(self.verdict(calls, argument), RIGHT if compiler_is("flang") else gfortran, argument)

    def expect_of_request(self, argument: Argument, verdict: str = RIGHT) -> None:
        self.assertEqual(self.verdict(REQUESTS, argument), verdict, argument)

    def expect_a_broadcast(self, argument: Argument, call: str = "call world%broadcast(@, 0, outcome)",
                           imitation: str = "call imitate(@)") -> None:
        """If that is wrong, it counts as the compiler's bug only if it is wrong with no library too."""
        verdict = self.verdict({call: "first"}, argument)
        if "wrong" in verdict and "wrong" not in self.verdict({imitation: "first"}, argument):
            raise CannotRun(f"only the library gets {argument} wrong")
        self.assertIn(verdict, (RIGHT, REFUSED))

    def test_contiguous_sections_are_moved(self) -> None:
        self.expect(Argument("field(:, 1)"))
        self.expect(Argument("field(0:1, 1:1)", shape=(2, 1)))
        self.expect_of_request(Argument("field(:, 1:2)", shape=(3, 2)))

    def test_an_array_that_ends_at_minus_one_is_not_taken_for_one_of_assumed_size(self) -> None:
        for text in "below", "shifted", "state%levels":
            self.assertEqual(self.verdict(COPIES | SUMS | REQUESTS, Argument(text)), RIGHT)

    def test_the_gaps_of_a_strided_section_are_left_alone(self) -> None:
        for text in "field(1, :)", "field(2:0:-1, 1)":
            self.expect(Argument(text), REFUSED)
            self.expect_of_request(Argument(text), REFUSED)

    def test_a_part_of_each_element_is_moved(self) -> None:
        self.expect(Argument("cells%salt"))
        self.expect(Argument("waves%re"))
        self.expect(Argument("cells%name", NAME))

    def test_a_part_of_each_element_moves_whatever_its_kind_and_rank(self) -> None:
        self.expect(Argument("cells%sign", "character(2, 4)"))
        self.expect(Argument("cells%wet", "logical(8)"))
        self.expect(Argument("cells%flag", "integer(1)"))
        self.expect(Argument("many%level", "integer", (1, 1, 1, 1, 1, 1, 1, 2)))

    def test_a_request_takes_no_part_of_each_element(self) -> None:
        self.expect_of_request(Argument("cells%salt"), REFUSED)
        self.expect_of_request(Argument("waves%re"), REFUSED)
        self.expect_of_request(Argument("view%salts", target="cells%salt"), REFUSED)

    def test_a_pointer_that_the_compiler_would_pack_is_moved_but_not_given_to_a_request(self) -> None:
        self.expect(Argument("seen", target="cells%salt"))
        self.expect_of_request(Argument("seen", target="cells%salt"), REFUSED)

    def test_a_request_takes_a_part_of_one_element(self) -> None:
        self.expect_of_request(Argument("only(1)%salt", shape=()))

    def test_a_request_takes_an_array_beside_a_pointer_to_a_part(self) -> None:
        self.expect_of_request(Argument("deferred%beside"))

    def test_a_substring_moves_with_its_own_length(self) -> None:
        self.expect_of_request(Argument("state%name(6:7)", "character(2)", ()))
        self.expect(Argument("state%title(2:3)", "character(2)", ()))
        self.expect(Argument("words(:)(2:3)", "character(2)"))

    def test_a_pointer_to_a_part_leaves_the_other_parts_alone(self) -> None:
        self.expect(Argument("view%salts", target="cells%salt"), REFUSED)
        self.expect(Argument("view%imaginary", target="waves%im"), REFUSED)
        self.expect(Argument("view%names", NAME, target="cells%name"), REFUSED)

    def test_a_pointer_to_a_part_of_any_other_type_leaves_the_other_parts_alone(self) -> None:
        self.expect(Argument("view%waves", "complex(8)", target="cells%wave"), REFUSED)
        self.expect(Argument("view%levels", "integer", target="cells%level"), REFUSED)
        self.expect(Argument("view%wet", "logical(8)", target="cells%wet"), REFUSED)

    def test_one_element_of_a_pointer_to_a_part_is_not_taken_for_another(self) -> None:
        self.expect(Argument("view%salts(2:2)", shape=(1,), target="cells(2:2)%salt"), REFUSED)
        self.expect(Argument("view%salts(2)", shape=(), target="cells(2)%salt"))

    def test_a_pointer_to_an_only_part_is_moved(self) -> None:
        self.expect(Argument("view%metres", target="heights%metres"))
        self.expect(Argument("view%texts", NAME, target="labels%text"))

    def test_a_complex_part_of_a_component_leaves_the_other_alone(self) -> None:
        verdict = REFUSED if compiler_is("gfortran", newest=13) else RIGHT
        self.expect(Argument("state%waves%re"), verdict)
        self.expect(Argument("state%waves(2:2)%re", shape=(1,)), verdict)
        self.expect(Argument("state%ripples%re", "real", (2, 2)), verdict)
        self.expect(Argument("state%swell%re", "real(long)"), verdict)

    @shows_only_with("gfortran", newest=13)
    @known_issue("hang or refusal", cause="compiler",
                 trigger="gfortran 12 or 13 passes an array's imaginary parts, `waves%im`.",
                 effect="The compiler crashes.", way_round="Copy them into an array of their own.")
    def test_imaginary_parts_are_moved(self) -> None:
        verdict = self.verdict(COPIES | SUMS, Argument("waves%im"))
        if verdict not in (RIGHT, CRASHED):
            raise CannotRun(verdict)
        with symptom("^'a crash of the compiler' != "):
            self.assertEqual(verdict, RIGHT)

    @shows_only_with("gfortran")
    @loses_the_spacing
    def test_a_pointer_to_a_part_may_pass_through_a_dummy_argument(self) -> None:
        with symptom(r"wrong' not found in \('right', 'refused'\)"):
            self.expect_a_broadcast(Argument("view%salts", target="cells%salt"), "call share(@)")

    @shows_only_with("gfortran")
    @loses_the_spacing
    def test_a_part_may_pass_through_a_polymorphic_dummy_argument(self) -> None:
        with symptom(r"wrong' not found in \('right', 'refused'\)"):
            self.expect_a_broadcast(Argument("cells%salt"), "call share_any(@)", "call imitate_any(@)")

    @shows_only_with("gfortran")
    @deferred_length
    def test_a_section_of_a_deferred_length_array_moves_its_own_elements(self) -> None:
        with symptom(r"wrong' not found in \('right', 'refused'\)"):
            self.expect_a_broadcast(Argument("state%titles(2:3)", NAME, (2,)))

    @shows_only_with("gfortran")
    @deferred_length
    def test_a_deferred_length_pointer_component_moves_its_strings(self) -> None:
        with symptom(r"wrong' not found in \('right', 'refused'\)"):
            self.expect_a_broadcast(Argument("deferred%names", NAME, target="cells%name"))

    def expect_the_salts(self, way: str) -> None:
        for job in self.jobs(PROGRAMS / "misdescribed.f90", way, grid="1x1"):
            alone, summed = re.findall(r"alone (\d+), summed (\d+)", self.assertEnds(job))[0]
            self.assertEqual(summed, alone)
            with symptom("'6'"):
                self.assertEqual(summed, "6")

    @shows_only_with("gfortran")
    @reads_other_parts
    def test_a_pointer_to_a_part_may_be_named_by_associate(self) -> None:
        self.expect_the_salts("associate")

    @shows_only_with("gfortran")
    @reads_other_parts
    def test_a_part_may_be_given_to_a_constructor(self) -> None:
        self.expect_the_salts("constructor")


if __name__ == "__main__":
    main()
