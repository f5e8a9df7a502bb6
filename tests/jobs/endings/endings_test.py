"""How a rank's end, and what it has set up before, reach the others."""
import shutil

from harness import BUILD, SOURCE, CannotRun, JobTest, known_issue, main, symptom, unsanitized, wait_until, within


# journal/decisions/operations-own-what-they-use.md
destroys_what_it_has_lent = known_issue(
    "wrong result", cause="program",
    trigger="A program, or its exception, destroys what an open call has borrowed: a buffer under "
            "`zero_copy` or the MPI drop-in, or [what a custom operation refers to](api.md#custom-operations).",
    effect="The other ranks get a wrong sum as a success.",
    way_round="Let the calling thread own its buffers, and the operation its table.")

ON_A_LOCAL_RANK = 2, "env", "EVERY_OTHER_RANK=1"


class Unwinding(JobTest):
    def sums(self, mode, ranks_per_node=1, *command, program="unwinding", operation="owns"):
        """What the ranks say that no exception has passed."""
        for name in "go", "done", "rank-0-is-done":
            (self.folder / name).unlink(missing_ok=True)
        job = self.launch("--grid", "2x2", "--ranks-per-node", ranks_per_node, "--", *command,
                          self.program(program), mode, variables={"OPERATION": operation})
        ended = job.exit_code()
        said = {line.split("it ")[1] for line in job.output().splitlines() if line.split("] ")[-1].startswith("it ")}
        if ended is None or not said:
            raise CannotRun(job.output())
        return said

    def assertSurvivesItsTable(self, *arguments, **options):
        """For a mode that destroys the table, and waits for the sum."""
        self.assertEqual(self.sums(*arguments, **options), {"is right"}, (arguments, options))
        self.assertEqual(self.sums(*arguments, **options, operation="captures"), {"failed"}, (arguments, options))

    def assertGoesOn(self, *arguments, **options):
        """For a mode whose table outlives the sum."""
        for operation in "owns", "borrows":
            self.assertEqual(self.sums(*arguments, **options, operation=operation), {"is right"}, (arguments, operation))

    def test_an_operation_does_not_use_a_table_that_an_exception_has_destroyed(self):
        for mode in "table", "table_and_handler":
            for ranks_per_node in 1, 2:
                self.assertNotIn("is WRONG", self.sums(mode, ranks_per_node), mode)
                self.assertEqual(self.sums(mode, ranks_per_node, operation="captures"), {"failed"}, mode)

    def test_nor_does_one_of_a_local_rank(self):
        for operation in "owns", "captures":
            self.assertNotIn("is WRONG", self.sums("table_and_handler", *ON_A_LOCAL_RANK, operation=operation))

    def test_nor_does_one_whose_handler_takes_long(self):
        self.assertSurvivesItsTable("table_and_long_handler")

    def test_a_helper_thread_that_waits_for_a_request_can_be_joined_by_an_exception(self):
        self.assertGoesOn("helper_waits")

    def test_an_operation_that_is_held_up_does_not_cost_an_exit_its_handlers(self):
        job = self.launch("--grid", "2x2", "--ranks-per-node", 2, "--", "env", "EVERY_OTHER_RANK=1",
                          self.program("unwinding"), "exits_in_handler")
        wait_until((self.folder / "exits").exists, "the rank to exit")
        self.assertTrue(within(120, (self.folder / "handled").exists), job.output())
        self.assertIsNotNone(job.exit_code(), job.output())
        self.assertNotIn("is WRONG", job.output())

    def test_a_helper_threads_call_does_not_use_a_buffer_that_an_exception_has_destroyed(self):
        for ranks_per_node in 1, 2:
            self.assertEqual(self.sums("open_buffer", ranks_per_node), {"is right"})

    @unsanitized  # They have an operator new of their own.
    def test_nor_does_one_that_finds_no_memory_for_its_copies(self):
        self.assertEqual(self.sums("queued_buffer_and_no_memory"), {"was refused", "failed"})

    @destroys_what_it_has_lent
    def test_nor_does_one_that_is_zero_copy(self):
        with symptom("'is WRONG' unexpectedly found"):
            self.assertNotIn("is WRONG", self.sums("queued_buffer_and_zero_copy"))

    def test_a_helper_may_fill_its_buffer_and_call_while_an_exception_joins_it(self):
        self.assertEqual(self.sums("zeros_before_the_call"), {"is right"})

    def test_a_table_that_is_unmapped_does_not_crash_its_rank(self):
        self.assertEqual(self.sums("unmapped_table"), {"lives on", "is right"})
        self.assertEqual(self.sums("unmapped_table", operation="captures"), {"lives on", "failed"})

    def test_a_handler_may_join_a_thread_that_uses_the_same_operation(self):
        self.assertEnds(self.launch("--grid", "2x2", "--", self.program("handler_joins_a_helper")))

    def test_a_request_that_outlives_an_exception_goes_on(self):
        for mode in "unrelated", "polls_in_handler", "waits_in_destructor":
            self.assertGoesOn(mode)

    def test_a_destructor_that_waits_does_not_use_a_destroyed_table(self):
        self.assertSurvivesItsTable("table_and_wait")
        self.assertEqual(self.sums("table_and_wait", *ON_A_LOCAL_RANK), {"is right"})
        # The other half of the ranks has a sum of its own.
        self.assertEqual(self.sums("table_and_wait", *ON_A_LOCAL_RANK, operation="captures"), {"failed", "is right"})

    def test_a_later_wait_does_not_use_a_destroyed_table(self):
        for mode in "table_and_later_wait", "table_and_rethrow":
            self.assertSurvivesItsTable(mode)

    def test_a_blocking_call_does_not_use_a_table_that_another_threads_exception_has_destroyed(self):
        for mode in "helper_uses_table", "helpers_table":
            self.assertSurvivesItsTable(mode)

    @destroys_what_it_has_lent
    def test_a_request_survives_the_table_that_its_operation_is_said_to_borrow(self):
        with symptom("'is WRONG' unexpectedly found"):
            self.assertNotIn("is WRONG", self.sums("table_and_wait", operation="borrows"))

    def test_nor_is_a_destroyed_table_used_that_lies_in_shared_memory(self):
        for mode in "shared_table", "large_shared_table":
            self.assertSurvivesItsTable(mode)

    def test_one_there_that_outlives_the_exception_is(self):
        self.assertGoesOn("lasting_shared_table")

    @unsanitized
    def test_a_program_that_carries_its_own_libstdcxx_is_guarded_too(self):
        for program in "unwinding_with_libstdcxx", "unwinding_with_unwinder":
            self.built(f"tests/jobs/{program}")
            for mode in "table_and_wait", "table_and_rethrow":
                self.assertSurvivesItsTable(mode, program=program)
            self.assertSurvivesItsTable("helper_uses_table", program=program)
            self.assertGoesOn("waits_in_destructor", program=program)

    @unsanitized
    def test_so_is_a_throw_by_a_library_that_carries_its_own(self):
        library = self.built("tests/jobs/libthrows_privately.so")
        self.assertSurvivesItsTable("table_and_a_librarys_throw", 1, "env", f"THROWER={library}")
        self.assertSurvivesItsTable("table_within_a_library", 1, "env", f"THROWER={library}")
        self.assertGoesOn("throw_within_a_library", 1, "env", f"THROWER={library}")

    @unsanitized
    def test_so_is_one_by_a_library_that_carries_its_own_unwinder(self):
        library = self.built("tests/jobs/libunwinds_privately.so")
        self.assertSurvivesItsTable("table_within_a_library", 1, "env", f"THROWER={library}")

    def test_a_backtrace_or_a_threads_exit_is_not_taken_for_a_throw(self):
        self.assertEqual(self.sums("unwinds_without_a_throw"), {"is right"})

    def test_a_stack_trace_is_no_throw(self):
        self.assertEqual(self.sums("stack_trace"), {"is right"})

    @unsanitized
    def test_nor_is_it_in_a_program_that_carries_the_unwinder(self):
        self.built("tests/jobs/unwinding_with_unwinder")
        self.assertEqual(self.sums("stack_trace", program="unwinding_with_unwinder"), {"is right"})

    def test_the_joining_threads_call_does_not_use_a_buffer_that_a_helpers_exception_has_destroyed(self):
        for ranks_per_node in 1, 2:
            self.assertEqual(self.sums("helpers_buffer", ranks_per_node), {"is right"})

    def test_another_thread_may_throw_just_as_a_call_begins(self):
        self.assertEnds(self.launch("--grid", "1x2", "--suspicion-timeout", "60s", "--", self.program("throws_beside_sums")))

    def test_an_exception_beside_an_open_request_starts_no_process(self):
        self.assertEqual(self.sums("leaves_no_child"), {"is right"})

    def test_an_operation_may_need_a_lock_that_was_held_at_an_exception_that_is_over(self):
        self.assertEqual(self.sums("lock_and_later_wait"), {"is right"})

    def test_a_handler_may_wait_for_an_operation_that_needs_a_lock_that_was_held_at_the_throw(self):
        self.assertEqual(self.sums("lock_and_wait"), {"is right"})

    def test_such_an_operation_does_not_use_a_destroyed_table(self):
        self.assertEqual(self.sums("table_and_lock"), {"is right"})

    def test_a_handler_may_wait_for_an_operation_that_writes_to_a_file(self):
        self.assertEqual(self.sums("file_and_wait"), {"is right"})

    def test_one_that_needs_a_file_does_not_use_a_destroyed_table(self):
        for mode in "table_and_file", "table_and_reading":
            self.assertEqual(self.sums(mode), {"is right"}, mode)

    @unsanitized  # They keep variables off the stack.
    def test_an_operation_may_leave_junk_in_its_padding(self):
        self.assertEnds(self.launch("--grid", "2x2", "--", self.program("padded_sum")))

    def said_by_two(self, program, mode, *command):
        job = self.launch("--grid", "1x2", "--suspicion-timeout", "60s", "--", *command, self.program(program), mode)
        if job.exit_code() is None or "] it " not in job.output():
            raise CannotRun(job.output())
        return {line.split("] it ")[1] for line in job.output().splitlines() if "] it " in line}

    def test_an_exception_in_the_middle_of_an_operation_does_not_reach_the_weight_that_it_owns(self):
        self.assertEqual(self.said_by_two("half_filled_scratch", "owns"), {"is right"})

    @destroys_what_it_has_lent
    def test_an_exception_in_the_middle_of_an_operation_may_change_a_global_that_it_reads(self):
        with symptom("'is WRONG' unexpectedly found"):
            self.assertNotIn("is WRONG", self.said_by_two("half_filled_scratch", "destroys"))

    def test_an_exception_in_the_middle_of_an_operation_costs_a_correct_program_nothing(self):
        self.assertEqual(self.said_by_two("half_filled_scratch", "keeps"), {"is right"})

    @unsanitized  # They hold signals back, and place threads' stacks themselves.
    def test_an_operation_may_log_to_a_file_that_was_locked_at_the_throw(self):
        self.assertEqual(self.said_by_two("held_at_the_throw", "file"), {"is right"})

    @unsanitized  # They have an allocator of their own.
    def test_an_operation_may_allocate_beside_a_thread_that_does(self):
        self.assertEqual(self.said_by_two("held_at_the_throw", "allocator", "env", "MALLOC_ARENA_MAX=1"), {"is right"})

    @unsanitized  # They have an allocator of their own.
    def test_another_thread_may_fork_beside_a_throw(self):
        self.assertEqual(self.said_by_two("held_at_the_throw", "forking"), {"is right"})

    @unsanitized  # They hold signals back.
    def test_an_operation_may_need_a_shared_mutex_that_was_held_at_the_throw(self):
        self.assertEqual(self.said_by_two("held_at_the_throw", "shared_mutex"), {"is right"})

    @unsanitized  # They hold signals back.
    def test_an_operation_may_use_a_log_that_was_half_changed_at_the_throw(self):
        self.assertEqual(self.said_by_two("held_at_the_throw", "half_changed"), {"is right"})

    def test_an_exception_costs_no_copy_of_what_the_program_changes(self):
        self.assertEqual(self.sums("rewrites_a_field"), {"is right"})

    def test_a_handler_may_wait_for_an_operation_that_reads_a_file(self):
        self.assertEqual(self.sums("reading_and_wait"), {"is right"})
        self.assertFalse((self.folder / "copy exited").exists())

    def test_an_operation_may_need_another_thread_after_an_exception(self):
        self.assertEqual(self.sums("with_another_thread"), {"is right"})

    def test_a_table_may_lie_in_a_large_shared_mapping(self):
        self.assertGoesOn("lasting_large_shared_table")

    def test_a_table_may_change_once_its_operation_has_a_copy(self):
        self.assertEqual(self.sums("changes_table"), {"is right"})

    # journal/bugs/exception-destroys-a-buffer.md
    @known_issue(
        "wrong result", cause="program",
        trigger="A thread begins a call on a buffer that another thread's exception has already "
                "destroyed.",
        effect="The other ranks get a wrong sum as a success.",
        way_round="Join a thread before its buffers are destroyed.")
    def test_a_helper_thread_does_not_begin_a_call_on_a_destroyed_buffer(self):
        with symptom("'is WRONG' unexpectedly found"):
            self.assertNotIn("is WRONG", self.sums("buffer_before_the_call"))

    def test_a_handler_may_wait_elsewhere_for_a_rank_that_needs_its_request(self):
        self.assertGoesOn("handler_waits_elsewhere")


@unsanitized  # They hold memory of their own.
class BlockingCall(JobTest):
    def copies(self, threads, team=3, **variables):
        job = self.launch("--grid", "1x1", "--", self.program("hybrid"), threads,
                          variables={"OMP_NUM_THREADS": str(team), "OMP_DYNAMIC": "false", **variables})
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return int(job.output().split()[-2])

    def test_copies_nothing_in_a_program_with_one_thread(self):
        self.assertEqual(self.copies("none"), 0)

    def test_nor_beside_the_idle_threads_of_openmp(self):
        self.assertEqual(self.copies("openmp"), 0)

    def test_takes_no_thread_of_the_programs_for_one_of_those(self):
        self.assertEqual(self.copies("openmp,own"), 2)
        self.assertEqual(self.copies("own", team=2), 2)

    def test_copies_nothing_beside_another_thread_if_its_communicator_declines(self):
        self.assertEqual(self.copies("own"), 2)
        self.assertEqual(self.copies("own", ZERO_COPY="1"), 0)


class LeavingOrDying(JobTest):
    def others_get(self, error, how, *command, flags=()):
        (self.folder / "heard").unlink(missing_ok=True)
        job = self.launch("--grid", "2x2", *flags, "--", *command, self.program("last_rank_ends"), how)
        self.assertIsNotNone(job.exit_code(), job.output())
        self.assertEqual(job.output().count(f"got {error}"), 3, job.output())

    @unsanitized
    def test_a_rank_that_joined_before_main_leaves(self):
        preload = "env", f"LD_PRELOAD={BUILD}/tests/jobs/libjoins_when_loaded.so"
        self.others_get("mismatch", "returns", *preload)
        self.others_get("mismatch", "returns", *preload, flags=("--exit-hook", "off"))
        self.others_get("membership_changed", "fails", *preload)

    def test_a_rank_that_fails_with_a_slow_exit_handler_dies(self):
        self.others_get("membership_changed", "fails_slowly")

    def test_so_it_does_without_the_exit_hook(self):
        self.others_get("membership_changed", "fails_slowly", flags=("--exit-hook", "off"))

    def test_and_with_a_slow_thread_local_destructor(self):
        for hook in "on", "off":
            self.others_get("membership_changed", "fails_with_a_slow_thread_local", flags=("--exit-hook", hook))

    def test_a_rank_leaves_though_the_thread_that_let_go_has_ended(self):
        self.others_get("mismatch", "helper_lets_go", flags=("--exit-hook", "off"))

    @known_issue(
        "hang or refusal",
        trigger="With `exit-hook` off, one thread destroys the last communicator, and another "
                "then fails with a slow `thread_local` destructor.",
        effect="The rank leaves instead of dying.",
        way_round="Keep `exit-hook` on.")
    def test_a_rank_dies_though_another_thread_has_just_let_go_and_exit_is_not_hooked(self):
        with symptom("(?s)^[0-2] != 3 .*got mismatch"):
            self.others_get("membership_changed", "helper_lets_go_and_main_fails", flags=("--exit-hook", "off"))

    def test_a_rank_that_calls_leave_has_left_however_it_then_ends(self):
        self.others_get("mismatch", "leaves_and_fails")

    def test_a_rank_that_has_left_can_join_again_and_one_with_a_call_open_cannot_leave(self):
        output = self.assertEnds(self.launch("--grid", "1x2", "--ranks-per-node", 2, "--fail-fast", "--", self.program("leaves_and_joins")))
        self.assertEqual((output.count("cannot leave with a call open"), output.count("evicted and none")), (1, 4), output)

    def test_a_quick_exit_with_0_leaves(self):
        self.others_get("mismatch", "quick_exit")

    def test_a_global_locale_does_not_turn_a_death_into_leaving(self):
        self.others_get("membership_changed", "fails_in_french")

    def test_an_exit_during_rejoin_does_not_hang_the_job(self):
        job = self.launch("--grid", "2x2", "--", self.program("exit_during_rejoin"))
        self.assertTrue(job.says("done", 120), job.output())


class OtherProcessor(JobTest):
    @unsanitized
    def test_exit_on_aarch64_leaves_the_arrays_of_main_as_they_were(self):
        if not (shutil.which("qemu-aarch64") and shutil.which("aarch64-linux-gnu-g++")):
            self.skipTest("there is no compiler or no emulator for AArch64")
        self.execute("aarch64-linux-gnu-g++", "-std=c++20", "-O2", f"-I{SOURCE}/src", "-o", "program",
                     SOURCE / "tests/runtime/exit_hook_program.cpp", SOURCE / "src/os/exit_hook.cpp")
        for how in "return", "errx", "quick_exit", "thread":
            self.assertEnds(self.spawn("qemu-aarch64", "-L", "/usr/aarch64-linux-gnu", "./program", how), 3)


class ProgramsOwnState(JobTest):
    def test_cout_is_flushed_at_exit(self):
        output = self.assertEnds(self.launch("--grid", "2x2", "--", self.program("unflushed_cout")))
        self.assertEqual(output.count("the result of rank"), 4, output)

    def test_ranks_join_through_an_exchange_under_a_global_locale(self):
        ranks = [self.spawn(self.program("exchange_in_french"),
                            variables={"GRIDCAST_GRID": "2x2", "GRIDCAST_RANK": str(rank)}) for rank in range(4)]
        for rank in ranks:
            self.assertEnds(rank)

    def test_different_functions_of_one_type_are_a_mismatch(self):
        self.assertEqual(self.assertEnds(self.launch("--grid", "2x2", "--", self.program("differing_functions"))), "")


if __name__ == "__main__":
    main()
