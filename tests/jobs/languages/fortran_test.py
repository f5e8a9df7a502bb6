"""The Fortran module's calls, handles and compile errors."""
from fortran_harness import PROGRAMS, DoesNotCompile, FortranTest, compiler_is, shows_only_with
from harness import SOURCE, known_issue, main, symptom


class Fortran(FortranTest):
    def test_the_example_sums(self) -> None:
        for job in self.jobs(SOURCE / "examples/sum.f90", grid="2x3"):
            self.assertEqual(self.assertEnds(job), "[0] 6 ranks sum to 21\n")

    def test_a_program_has_every_collective_and_outlives_a_node(self) -> None:
        for job in self.jobs(PROGRAMS / "checks.f90", grid="2x3", restarts=1):
            output = self.assertEnds(job)
            self.assertEqual((output.count("passed"), output.count("restarted")), (6, 1), output)

    def test_a_program_trades_with_its_peers_and_hears_of_its_mistakes(self) -> None:
        self.check("exchanges")

    def test_a_string_moves_with_its_own_length(self) -> None:
        self.check("buffers", "strings")

    def test_an_assumed_size_array_is_refused_whatever_its_lower_bound(self) -> None:
        self.check("buffers", "assumed_sizes")

    def test_an_empty_section_is_an_empty_buffer(self) -> None:
        self.check("buffers", "empty_sections")

    def test_an_empty_part_or_expression_is_an_empty_buffer(self) -> None:
        self.check("buffers", "empty_parts")

    @shows_only_with("gfortran")
    @known_issue("hang or refusal", cause="compiler",
                 trigger="With gfortran, each of a call's buffers is an empty part or expression, or like `a(5:3)`.",
                 effect="They look like assumed-size arrays, and are refused.", way_round="Pass `a(1:0)`.")
    def test_both_buffers_may_be_empty_parts(self) -> None:
        with symptom("FAILED: expected an empty sum"):
            self.check("buffers", "two_empty_parts")

    def test_a_buffer_that_only_the_root_uses_may_be_unallocated_elsewhere(self) -> None:
        self.check("buffers", "unallocated_off_the_root")

    def test_a_gather_from_a_pointer_to_a_part_reads_nothing_beyond_the_array(self) -> None:
        self.check("last_page")

    def test_calls_pick_the_same_forms_through_a_module_of_the_programs_own(self) -> None:
        source = self.folder / "between.f90"
        source.write_text("module between\n  use gridcast\nend module\n"
                          + (PROGRAMS / "buffers.f90").read_text().replace("use gridcast", "use between"))
        program = self.compile(source)
        for case in "strings", "empty_sections", "empty_parts", "derived_types", "any_rank", "blocks_of_any_rank":
            self.assertEqual(self.assertEnds(self.launch("--grid", "1x2", "--", program, case)).count("passed"), 2)

    def test_derived_types_move_as_bytes(self) -> None:
        self.check("buffers", "derived_types")

    def test_broadcast_takes_a_dummy_argument_of_any_rank(self) -> None:
        self.check("buffers", "any_rank")

    def test_gather_scatter_and_allgather_take_dummy_arguments_of_any_rank(self) -> None:
        self.check("buffers", "blocks_of_any_rank")

    def test_a_call_takes_a_part_of_an_array_that_only_equals_an_open_requests_output(self) -> None:
        self.check("buffers", "part_of_another_array")

    @known_issue("wrong result", cause="program",
                 trigger="A Fortran call uses part of an open request's output, which the compiler passes as a copy, "
                         "such as `sums%re`.",
                 effect="It is not `refused`. It succeeds on old values, or spoils a `zero_copy` request's result.",
                 way_round="Wait for the request first.")
    def test_a_part_of_an_open_requests_output_is_refused(self) -> None:
        with symptom("FAILED: expected a refusal"):
            self.check("buffers", "part_of_an_open_output")

    def test_a_request_takes_seven_dimensions_or_no_elements_but_no_null_pointer(self) -> None:
        self.check("buffers", "kinds_in_request")

    def test_a_routine_may_return_with_a_request_open_on_an_argument_of_assumed_shape(self) -> None:
        self.check("buffers", "started_by_a_wrapper")

    @known_issue("wrong result", cause="program",
                 trigger="A Fortran routine returns with a request open on its argument, which the caller passed as a "
                         "copy, such as `field(1, :)` for `x(n)`.",
                 effect="The request succeeds, and writes its result into the freed copy, which can crash the rank.",
                 way_round="Declare it `target :: x(:)`, and pass no part or expression.")
    def test_a_request_that_outlives_its_callers_copy_is_refused(self) -> None:
        for job in self.jobs(PROGRAMS / "buffers.f90", "started_on_a_copy"):
            job.must_say("the routine has returned")
            with symptom(r"FAILED: expected|double free|corrupt|free\(\)|SIGABRT|SIGSEGV|use-after-free"):
                self.assertEnds(job)  # A damaged heap may end it first.

    def test_an_array_that_reshape_has_allocated_is_moved(self) -> None:
        self.check("buffers", "reshaped")

    @shows_only_with("gfortran", oldest=13)
    @known_issue("hang or refusal", cause="compiler",
                 trigger="From gfortran 13, a local array was allocated by `a = reshape(...)`, `pack` or the like.",
                 effect="Its spacing is left unset, so it can be refused as not contiguous.",
                 way_round="Allocate it first, and assign to `a(:)`.")
    def test_a_local_array_from_reshape_is_moved_whatever_lay_on_the_stack(self) -> None:
        with symptom("FAILED: expected a broadcast"):
            self.check("reshaped")

    def test_an_optimized_program_reads_a_requests_output_after_the_wait(self) -> None:
        self.check("optimized")

    def test_a_failure_leaves_the_input_of_a_call_in_place_on_a_part(self) -> None:
        for fault in "mismatch", "refusal", "deadline", "death":
            for job in self.jobs(PROGRAMS / "packed.f90", fault, grid="1x3"):
                self.assertIsNotNone(job.exit_code(), job.output())
                self.assertEqual(job.output().count("passed"), 2 if fault == "death" else 3, job.output())

    def test_a_failure_leaves_every_output_as_it_was_but_a_broadcasts(self) -> None:
        self.check("buffers", "failures")

    def test_a_death_in_mid_call_leaves_the_output_as_it_was(self) -> None:
        for form in "separate", "overlapping":
            for job in self.jobs(PROGRAMS / "cut_short.f90", form, grid="1x3", bandwidth="5Mbit/s"):
                self.assertIsNotNone(job.exit_code(), job.output())
                self.assertEqual(job.output().count("passed"), 2, job.output())

    def test_a_broadcast_or_an_output_of_zeros_holds_no_copy(self) -> None:
        self.check("buffers", "calls_without_a_copy")

    def test_a_communicator_can_decline_its_requests_copies(self) -> None:
        self.check("buffers", "declined_copies")

    @known_issue("memory", trigger="A Fortran call has two buffers, and its output is not all zeros.",
                 effect="The call holds a copy of the output, or is `refused`.", way_round="Zero it first.")
    def test_a_blocking_call_holds_no_copy_of_a_separate_output(self) -> None:
        with symptom("FAILED: expected no copy"):
            self.check("buffers", "sum_without_a_copy")

    def check_stop(self, case: str, message: str) -> None:
        for job in self.jobs(PROGRAMS / "copies.f90", case):
            self.assertNotEqual(job.exit_code(), 0, job.output())
            self.assertIn(message, job.output())
            self.assertNotIn("FAILED", job.output())

    def test_a_copy_of_a_closed_request_stops_the_program(self) -> None:
        for case in "wait", "test":
            self.check_stop(case, "a copy of one that has already given its outcome")

    def test_an_open_request_that_goes_out_of_scope_stops_the_program(self) -> None:
        self.check_stop("scope", "a request went out of scope")

    @shows_only_with("gfortran", newest=12)
    @known_issue("wrong result", cause="compiler",
                 trigger="A Fortran program assigns over an open request, which gfortran 12 does not finalise.",
                 effect="The program is not stopped, and never hears that call's outcome.",
                 way_round="Wait for the request first.")
    def test_assigning_over_an_open_request_stops_the_program(self) -> None:
        with symptom("FAILED: expected the assignment to stop"):
            self.check_stop("overwrite", "a request went out of scope")

    def test_a_function_that_returns_an_open_request_gives_its_sum_or_stops_the_program(self) -> None:
        if compiler_is("gfortran", newest=12):  # The others finalise a function's result.
            self.check("copies", "result")
        else:
            self.check_stop("result", "a request went out of scope")

    def test_leave_closes_a_split_or_leaves_the_job(self) -> None:
        self.check("copies", "leave")

    def test_a_copy_of_a_freed_communicator_is_closed(self) -> None:
        self.check("copies", "communicator")

    def test_a_freed_communicators_copy_is_open_once_it_is_given_a_live_handle(self) -> None:
        self.check("copies", "new_handle")

    def test_requests_and_outcomes_may_be_copied_and_moved_rightly(self) -> None:
        self.check("copies", "correct")


class FortranCompileErrors(FortranTest):
    def compile_call(self, declaration: str, call: str) -> None:
        source = self.folder / "call.f90"
        source.write_text(f"""
            use gridcast
            type :: state
              real, allocatable :: heights(:)
            end type
            type :: point
              real :: x
            end type
            type(gridcast_comm) :: world
            type(gridcast_request) :: request
            contains
            subroutine wrapper(a, b)
              {declaration}
              call world%{call}
            end subroutine
            end""")
        self.compile(source)

    def test_a_request_takes_only_a_variable_that_is_a_target(self) -> None:
        start = "start(gridcast_reduce, request, gridcast_buffer({}))"
        self.compile_call("real, target :: a(2)", start.format("a"))
        self.compile_call("real, target :: a(:)", start.format("a"))
        for declaration, buffer in [
            ("real, target :: a(2)", "2*a"), ("real, target :: a(2)", "a([2, 1])"), ("real :: a(2)", "a"),
            ("real, asynchronous :: a", "a"), ("type(state), target :: a(1)", "a"),
        ]:
            with self.subTest(declaration), self.assertRaisesRegex(DoesNotCompile, "gridcast_buffer"):
                self.compile_call(declaration, start.format(buffer))

    def test_a_buffer_of_a_derived_or_unknown_type_does_not_compile(self) -> None:
        for call in "broadcast(a, 0)", "scatter(a, b, 0)", "gather(a, b, 0)", "allgather(a, b)", "halo(a, b)":
            self.compile_call("real :: a(4), b(4)", call)
            for declaration in ("type(state) :: a(4), b(4)", "type(state) :: a, b", "class(point) :: a(:), b(:)",
                                "class(*) :: a(:), b(:)", "type(*) :: a(:), b(:)"):
                with self.subTest((call, declaration)), self.assertRaisesRegex(DoesNotCompile, "specific"):
                    self.compile_call(declaration, call)

    def test_buffers_of_two_types_or_a_root_that_is_no_integer_do_not_compile(self) -> None:
        for call in "allreduce(a, b, gridcast_sum)", "broadcast(a, [0])", "gather(a, a, 1.0)":
            with self.subTest(call), self.assertRaisesRegex(DoesNotCompile, "specific"):
                self.compile_call("real :: a(2); complex :: b(2)", call)


if __name__ == "__main__":
    main()
