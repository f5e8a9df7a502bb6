"""What Python's arrays, numbers and exceptions do to a call."""
import os
import signal
import sys

from harness import SOURCE, JobTest, known_issue, main, symptom, unsanitized

SCRIPTS = SOURCE / "tests/jobs/python"


@unsanitized
class Python(JobTest):
    def check(self, case):
        self.built("python")
        job = self.ranks([sys.executable, SCRIPTS / "calls.py", case], "2x2").start()
        self.assertTrue(job.all_say(range(4), "passed"), job.output())
        return job

    def test_a_nodes_ranks_settle_short_blocking_calls_among_themselves(self) -> None:
        if len(os.sched_getaffinity(0)) < 2:
            self.skipTest("each rank needs a core")
        self.built("python")
        self.assertEnds(self.launch("--grid", "1x1", "--ranks-per-node", 2, "--emulate", "false", "--",
                                    sys.executable, SCRIPTS / "meetings.py"))

    def test_a_view_of_some_fields_leaves_the_others_alone(self):
        self.check("field_views")

    def test_two_requests_may_have_different_fields_of_one_array(self):
        self.check("disjoint_fields")

    def test_dtypes_of_one_size_do_not_match(self):
        self.check("dtypes")

    def test_arrays_of_every_fixed_size_dtype_move_whole(self) -> None:
        self.check("every_dtype")

    def test_elements_that_refer_to_other_memory_are_refused(self) -> None:
        self.check("references")

    def test_narrow_numpy_scalars_do_not_overflow(self) -> None:
        self.check("narrow_scalars")

    def test_masked_elements_do_not_pass_for_data(self):
        self.check("masks")

    def test_sums_and_products_of_integers_do_not_wrap(self):
        self.check("large_integers")

    def test_a_duration_keeps_its_unit(self):
        self.check("durations")

    def test_an_endless_deadline_is_not_called_negative(self):
        self.check("endless_deadline")

    def test_integers_may_be_long(self):
        self.check("long_integers")

    def test_a_call_with_a_long_integer_is_one_success(self):
        self.check("successes_of_long_integers")

    # journal/bugs/python-long-integers.md
    @known_issue(
        "hang or refusal",
        trigger="Python's `allreduce` or `broadcast` is given an integer of over 1,023 bits.",
        effect="It is refused.",
        way_round="Send its bytes.")
    def test_integers_may_have_any_length(self):
        with symptom("an integer has at most 1023 bits"):
            self.check("longest_integers")

    def test_a_buffer_that_only_the_root_uses_may_be_any_empty_array(self):
        self.check("empty_buffers")

    def test_or_any_other_empty_buffer(self):
        self.check("empty_bytes")

    def test_a_destructor_may_make_a_call_at_shutdown(self):
        job = self.check("call_at_shutdown")
        self.assertTrue(job.all_say(range(4), "the sum is 4"), job.output())

    def test_ctrl_c_cannot_make_a_call_skip_its_number(self):
        self.check("interrupt_before_the_number")

    def test_a_lack_of_memory_cannot_make_a_call_skip_its_number(self):
        self.check("no_memory_for_a_refusal")

    def test_an_error_with_no_memory_for_its_traceback_is_a_refusal(self):
        self.check("no_memory_for_a_traceback")

    def test_a_signal_handlers_exception_is_not_taken_for_a_wrong_argument(self):
        self.check("handler_raises_before_the_number")

    # journal/bugs/python-caught-exception-is-a-leave.md
    @known_issue(
        "hang or refusal",
        trigger="In Python, an exception unwinds past the last communicator, and the process "
                "lives for over a second more.",
        effect="The rank leaves instead of dying, so the others get `Mismatch`.",
        way_round="Hold the communicator in a `with`.")
    def test_a_caught_exception_is_a_death_without_a_with_statement(self):
        self.built("python")
        job = self.ranks([sys.executable, SCRIPTS / "caught.py"], "2x2").start()
        job.must_say([0], "and no more")
        with symptom("not found in .*heard Mismatch"):
            self.assertIn("heard MembershipChanged", job[0].output())

    def joining(self, call):
        self.built("python")
        return self.ranks([sys.executable, SCRIPTS / "interrupted_join.py", call], "1x3", wrap="on",
                          start_timeout="1000s", evict_silent="off")

    def test_join_can_be_interrupted_and_called_again(self):
        job = self.joining("join").start([0])
        self.assertTrue(job[0].says("interrupted", 60), job.output())
        self.assertTrue(job.start([1, 2]).all_say(range(3), "passed"), job.output())

    def test_rejoin_can_be_interrupted_and_called_again(self):
        job = self.joining("rejoin").start()
        job.must_say(range(3), "joined")
        for rank in 1, 2:
            job[rank].signal(signal.SIGSTOP)
            os.waitid(os.P_PID, job[rank].pid, os.WSTOPPED)
        (self.folder / "stopped").touch()
        self.assertTrue(job[0].says("interrupted", 60), job.output())
        for rank in 1, 2:
            job[rank].signal(signal.SIGCONT)
        self.assertTrue(job.all_say(range(3), "passed"), job.output())


if __name__ == "__main__":
    main()
