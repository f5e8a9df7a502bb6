"""Buffers that gfortran describes wrongly, and handles that it copies."""
from harness import BUILD, CannotRun, JobTest, known_issue, main, unsanitized


# journal/bugs/fortran-pointer-to-a-part.md
pointer_loses_its_spacing = known_issue(
    "compiler's bug",
    trigger="gfortran 12 passes a pointer such as `field => cells%salt` to your own dummy "
            "argument `x(:)`, or cuts it to `field(2:2)`.",
    effect="It loses the spacing, so the call moves other parts of `cells`.",
    way_round="Pass `cells%salt` itself.")

# journal/bugs/fortran-pointer-to-a-part.md
pointer_to_an_only_part_refused = known_issue(
    "hang or refusal",
    trigger="A Fortran gather or scatter is given a pointer to a type's only part.",
    effect="It can be refused.",
    way_round="Pass the part itself.")

# journal/bugs/fortran-strings-move-the-wrong-bytes.md
deferred_length_strings_misplaced = known_issue(
    "compiler's bug",
    trigger="gfortran 12 passes a section of a deferred-length character array, such as "
            "`names(2:3)`, or a component `character(:), pointer :: names(:)`.",
    effect="The section has the wrong address, even for `print`, and the component can have "
           "length 0. The call moves the wrong strings, or none.",
    way_round="Pass the whole array, or the pointer's target.")

# journal/bugs/fortran-start-moves-an-allocatable-array.md
request_refuses_a_part = known_issue(
    "hang or refusal",
    trigger="Fortran's `start` is given a substring, a part such as `cells%depth`, or an array "
            "beside a pointer to one.",
    effect="It is refused.",
    way_round="Copy it into a plain array.")

# journal/bugs/fortran-in-place-part-zeroed-by-a-failure.md
output_not_zeroed = known_issue(
    "wrong result",
    trigger="A Fortran call fails, and its output shares a value with its input, or either is "
            "over 1 MiB.",
    effect="The output keeps its old values, and is not zeroed.",
    way_round="Check the outcome.")

# journal/bugs/fortran-component-travels-as-an-address.md
allocated_component_missed = known_issue(
    "wrong result",
    trigger="A Fortran buffer's elements have an allocated component.",
    effect="The call can succeed, and move the sender's addresses.",
    way_round="Send the component itself.")

# journal/bugs/fortran-component-travels-as-an-address.md
valid_derived_type_refused = known_issue(
    "hang or refusal",
    trigger="A Fortran buffer is a part of a derived type, such as `cells%corner`, or has an "
            "associated array pointer.",
    effect="It can be refused.",
    way_round="Copy it into a plain array.")


class Fortran(JobTest):
    def check(self, case, program="buffers_fortran"):
        job = self.launch("--grid", "1x2", "--", self.built(f"tests/jobs/{program}"), case)
        self.assertEqual(self.assertEnds(job).count("passed"), 2)

    def check_known(self, case, program="buffers_fortran"):
        try:
            self.check(case, program)
        except AssertionError as failure:
            raise failure if "FAILED: expected" in str(failure) else CannotRun(failure)

    def test_a_string_moves_with_its_own_length(self):
        self.check("strings")

    def test_the_gaps_of_an_unlimited_polymorphic_section_are_left_alone(self):
        self.check("unlimited")

    def test_an_assumed_size_array_is_refused_whatever_its_lower_bound(self):
        self.check("assumed_size")

    def test_an_empty_section_is_an_empty_buffer(self):
        self.check("empty")

    def test_so_is_an_empty_part_or_expression(self):
        self.check("empty_parts")

    # journal/bugs/fortran-empty-part-is-refused.md
    @known_issue(
        "hang or refusal",
        trigger="A Fortran buffer is an empty part or expression.",
        effect="It can be refused.",
        way_round="Pass a plain empty array.")
    def test_both_buffers_may_be_empty_parts(self):
        self.check_known("two_empty_parts")

    def test_a_scalar_with_an_allocated_component_is_refused(self):
        self.check("component")

    def test_blocks_with_allocated_components_are_refused(self):
        self.check("components_in_blocks")

    def test_a_part_of_each_element_is_not_taken_for_another(self):
        self.check("parts_of_elements")

    def check_parts(self, case):
        for level in "O0", "O2":
            self.check(case, f"parts_fortran_{level}")

    def test_a_pointer_to_a_part_leaves_the_other_parts_alone(self):
        self.check_parts("pointers")

    def test_a_pointer_to_an_only_part_or_to_nothing_is_moved(self):
        self.check_parts("whole_pointers")

    def test_a_gather_from_a_pointer_to_a_part_reads_nothing_beyond_the_array(self):
        self.check_parts("pointer_in_gather")

    def test_a_complex_part_of_a_component_leaves_the_other_alone(self):
        self.check_parts("complex_parts")

    def test_so_does_its_refusal_beside_a_real_input(self):
        self.check_parts("complex_outputs")

    def test_that_holds_for_the_widest_kinds_too(self):
        self.check_parts("wide_complex_outputs")

    # journal/bugs/fortran-complex-part-of-a-component.md
    @known_issue(
        "wrong result",
        trigger="In Fortran, all of a call's buffers are like `state%waves%re`.",
        effect="Both parts of `waves` change.",
        way_round="Copy the part into its own array.")
    def test_a_sum_in_place_on_a_complex_part_of_a_component_leaves_the_other_alone(self):
        self.check_known("complex_sum", "parts_fortran_O0")

    @pointer_loses_its_spacing
    def test_a_pointer_to_a_part_may_pass_through_a_dummy_argument(self):
        self.check_known("pointer_through_a_dummy", "parts_fortran_O0")

    @pointer_loses_its_spacing
    def test_a_section_of_a_pointer_to_a_part_moves_its_own_element(self):
        self.check_known("section_of_a_pointer", "parts_fortran_O0")

    @pointer_to_an_only_part_refused
    def test_a_pointer_to_an_only_part_is_gathered(self):
        self.check_known("only_part_in_gather", "parts_fortran_O0")

    @pointer_to_an_only_part_refused
    def test_it_is_scattered_from_a_dummy_argument_of_any_type(self):
        self.check_known("only_parts_of_any_type", "parts_fortran_O0")

    @pointer_to_an_only_part_refused
    def test_it_takes_a_share_beside_an_unused_string_of_another_length(self):
        self.check_known("only_part_beside_unused_blocks", "parts_fortran_O0")

    @deferred_length_strings_misplaced
    def test_a_deferred_length_pointer_component_moves_its_strings(self):
        self.check_known("deferred_length_pointer", "parts_fortran_O0")

    def test_an_array_with_allocated_components_is_refused(self):
        self.check("components_in_array")

    def test_other_arrays_of_derived_types_move_rightly_or_are_refused(self):
        self.check("derived_arrays")

    def test_broadcast_takes_a_dummy_argument_of_any_rank_or_type(self):
        self.check("any_rank")

    def test_so_do_gather_and_scatter(self):
        self.check("blocks_of_any_rank")

    def test_allocated_components_are_refused_in_a_gather(self):
        self.check("components_in_gather")

    def test_allocated_components_are_refused_in_a_halo(self):
        self.check("components_in_halo")

    def test_allocated_components_are_refused_in_a_request(self):
        self.check("components_in_request")

    def test_a_scalar_of_a_parameterized_type_is_refused(self):
        self.check("parameterized")

    def test_a_request_leaves_an_allocatable_array_where_it_was(self):
        self.check("part_in_request")

    def test_a_call_takes_a_part_of_an_array_that_only_equals_an_open_requests_output(self):
        self.check("part_of_another_array")

    # journal/bugs/fortran-copy-of-an-open-output.md
    @known_issue(
        "program's error",
        trigger="A Fortran call uses part of an open request's output, which the compiler passes "
                "as a copy, such as `sums%re`.",
        effect="It is not `refused`. It succeeds on old values, or spoils a `zero_copy` request's "
               "result.",
        way_round="Wait for the request first.")
    def test_a_part_of_an_open_requests_output_is_refused(self):
        self.check_known("part_of_an_open_output")

    def test_a_request_takes_nothing_else_for_a_packed_copy(self):
        self.check("kinds_in_request")

    @request_refuses_a_part
    def test_a_request_takes_a_substring(self):
        self.check_known("substring_in_request")

    @request_refuses_a_part
    def test_a_request_takes_a_part_of_an_only_element(self):
        self.check_known("only_part_in_request")

    def test_a_polymorphic_array_is_broadcast_inside_select_type(self):
        self.check("selected")

    # journal/bugs/fortran-select-type-array-is-refused.md
    @known_issue(
        "hang or refusal",
        trigger="Fortran's `gather` or `allgather` is given a polymorphic array inside `select "
                "type`.",
        effect="It is refused.",
        way_round="Pass `row(1:n)`.")
    def test_it_is_gathered_there_too(self):
        self.check_known("selected_in_gather")

    @request_refuses_a_part
    def test_a_request_takes_an_array_beside_a_pointer_to_a_part(self):
        self.check_known("beside_a_pointer")

    def test_an_array_that_reshape_has_allocated_is_moved(self):
        self.check("reshaped")

    @unsanitized  # They keep variables off the stack.
    # journal/bugs/fortran-reshaped-array-is-refused.md
    @known_issue(
        "hang or refusal",
        trigger="A Fortran buffer was allocated by `a = reshape(...)`.",
        effect="It can be refused.",
        way_round="Pass `a(:, :)`.")
    def test_so_is_a_local_one_whatever_lay_on_the_stack(self):
        self.check_known("", "reshaped_fortran")

    def test_what_only_looks_like_an_allocation_is_moved(self):
        self.check("lookalikes")

    def test_a_part_of_each_element_moves_whatever_its_kind_and_rank(self):
        self.check("rare_parts")

    def test_calls_pick_the_same_forms_through_a_module_of_the_programs_own(self):
        for case in ("components_in_array", "components_in_blocks", "component", "strings", "empty",
                     "parts_of_elements", "rare_parts", "derived_arrays", "any_rank", "blocks_of_any_rank"):
            with self.subTest(case):
                self.check(case, "buffers_through_a_module")

    def test_gather_and_scatter_know_derived_types_with_or_without_a_module_between(self):
        for program in "buffers_fortran", "buffers_through_a_module":
            with self.subTest(program):
                self.check("derived_blocks", program)

    def test_an_optimized_program_reads_a_requests_output_after_the_wait(self):
        self.check("", "optimized_fortran")

    def test_so_it_does_if_another_routine_started_the_request(self):
        for case in "target", "both_asynchronous":
            with self.subTest(case):
                self.check(case, "started_fortran")

    @unsanitized  # They change what the optimizer does.
    # journal/bugs/fortran-request-output-stale.md
    @known_issue(
        "wrong result",
        trigger="An optimized Fortran routine starts a request on its dummy arguments, and "
                "returns.",
        effect="The output can be read before `wait()`.",
        way_round="Declare them `target`.")
    def test_it_is_enough_that_the_starting_routines_buffers_are_asynchronous(self):
        self.check_known("dummy_asynchronous", "started_fortran")

    def test_a_failure_leaves_the_input_of_a_call_in_place_on_a_part(self):
        for fault in "mismatch", "refusal", "deadline", "death":
            with self.subTest(fault):
                job = self.launch("--grid", "1x3", "--", self.built("tests/jobs/packed_fortran"), fault)
                self.assertIsNotNone(job.exit_code(), job.output())
                self.assertEqual(job.output().count("passed"), 2 if fault == "death" else 3, job.output())

    @output_not_zeroed
    def test_a_failure_zeroes_a_separate_output_that_equals_the_input(self):
        self.check_known("equal_output")

    @output_not_zeroed
    def test_a_failure_zeroes_a_long_separate_output(self):
        self.check_known("long_output")

    # journal/bugs/fortran-in-place-part-zeroed-by-a-failure.md
    @known_issue(
        "memory",
        trigger="A Fortran call's output is not all zeros.",
        effect="The call holds a copy of it, or is `refused`.",
        way_round="Zero it first.")
    def test_a_blocking_call_holds_no_copy_of_a_separate_output(self):
        self.check_known("no_copy")

    def ending_of(self, case):
        job = self.launch("--grid", "1x2", "--", self.built("tests/jobs/copies_fortran"), case)
        self.assertNotEqual(job.exit_code(), 0, job.output())
        return job.output()

    def test_a_copy_of_a_closed_request_stops_the_program(self):
        for case in "wait", "test":
            with self.subTest(case):
                output = self.ending_of(case)
                self.assertIn("a copy of one that has already given its outcome", output)
                self.assertNotIn("FAILED", output)

    def test_a_copy_of_a_freed_communicator_is_closed(self):
        self.check("communicator", "copies_fortran")

    def test_it_is_open_again_once_it_is_given_a_live_handle(self):
        self.check("new_handle", "copies_fortran")

    def test_requests_and_outcomes_may_be_copied_and_moved_rightly(self):
        self.check("correct", "copies_fortran")

    # journal/bugs/fortran-copied-request.md
    @known_issue(
        "compiler's bug",
        trigger="A Fortran program assigns over an open request, which gfortran 12 does not "
                "finalise.",
        effect="The program is not stopped, and never hears that call's outcome.",
        way_round="Wait for the request first.")
    def test_assigning_over_an_open_request_stops_the_program(self):
        self.assertNotIn("FAILED: expected", self.ending_of("overwrite"))

    # journal/bugs/fortran-start-refuses-derived-scalars.md
    @known_issue(
        "hang or refusal",
        trigger="Fortran's `start` is given a scalar of a derived type.",
        effect="It is refused.",
        way_round="Pass an array of one.")
    def test_a_request_takes_a_scalar_of_a_derived_type(self):
        self.check_known("derived_scalar_in_request")

    @allocated_component_missed
    def test_an_allocated_string_is_refused_in_a_gather(self):
        self.check_known("string_in_gather")

    @allocated_component_missed
    def test_so_is_an_allocated_array_in_a_type_that_has_no_record(self):
        self.check_known("unrecorded_type_in_gather")

    @valid_derived_type_refused
    def test_a_pointer_is_not_taken_for_an_allocation_of_another_type(self):
        self.check_known("pointer_in_gather")

    @valid_derived_type_refused
    def test_a_part_that_is_of_a_derived_type_is_broadcast(self):
        self.check_known("derived_part")

    @deferred_length_strings_misplaced
    def test_a_section_of_a_deferred_length_array_moves_its_own_elements(self):
        self.check_known("deferred_section")

    # journal/bugs/fortran-strings-move-the-wrong-bytes.md
    @known_issue(
        "hang or refusal",
        trigger="Fortran's `allgather` is given a dummy argument of assumed rank.",
        effect="It does not compile.",
        way_round="Call `allgather_any_rank`.")
    def test_an_allgather_takes_a_dummy_argument_of_any_rank(self):
        self.built("tests/jobs/buffers_fortran")

        def compiler(call):
            (self.folder / "wrapper.f90").write_text(f"""
                subroutine wrapper(world, mine, blocks)
                  use gridcast
                  type(gridcast_comm) :: world
                  real :: mine(..), blocks(..)
                  call world%{call}(mine, blocks)
                end""")
            return self.spawn("gfortran", "-fsyntax-only", "-I", BUILD / "fortran", "wrapper.f90")

        if (other := compiler("allgather_any_rank")).exit_code() != 0:
            raise CannotRun(other.output())
        self.assertEnds(compiler("allgather"))


if __name__ == "__main__":
    main()
