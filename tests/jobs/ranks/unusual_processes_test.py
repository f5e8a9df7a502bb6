"""A rank's process may be in any state that a program can put it in."""
import signal
import time

from harness import CannotRun, JobTest, known_issue, main, symptom, unsanitized, wait_until

PAIRS = ("--grid", "2x2", "--ranks-per-node", 2)


class UnusualProcess(JobTest):
    def play(self, scene, layout=PAIRS):
        self.assertEnds(self.launch(*layout, "--", self.program("unusual_process"), scene))

    @unsanitized
    def test_may_have_more_thread_local_data_than_a_stack_holds(self):
        self.assertEnds(self.launch(*PAIRS, "--", "sh", "-c", 'ulimit -s 2048; exec "$0"', self.program("large_thread_locals")))

    @unsanitized
    def test_may_take_an_operation_from_a_library_without_rtti(self):
        self.assertEnds(self.launch("--grid", "1x2", "--", self.program("without_rtti")))

    @unsanitized
    def test_joins_beside_a_vdso_that_is_linked_at_a_fixed_address(self) -> None:
        (self.folder / "finish").touch()
        self.assertEnds(self.launch("--grid", "2x1", "--checkpoints", "memory", "--", "env",
                                    f"LD_PRELOAD={self.program('libprelinked_vdso.so')}", self.program("steered")))

    def test_joins_again_on_a_node_of_two_ranks(self):
        self.play("joins-again")

    @unsanitized  # They write their own files.
    def test_loses_only_its_output_if_its_streams_are_closed(self):
        self.play("closed-streams")

    @unsanitized
    def test_joins_with_all_floating_point_traps_on(self):
        self.play("traps")

    @unsanitized
    def test_sets_a_deadline_in_c_with_all_floating_point_traps_on(self):
        self.play("traps-in-c")

    @unsanitized
    def test_keeps_small_requests_small(self):
        self.play("small-requests", ("--grid", "1x1"))

    @unsanitized
    def test_has_nothing_zeroed_by_another_threads_call_once_it_exits(self):
        self.play("call-after-leaving")

    @unsanitized
    def test_costs_its_node_no_memory_for_each_deadline_that_it_sleeps_through(self):
        self.assertEnds(self.spawn(self.program("very_late_rank")))

    @unsanitized
    def test_keeps_no_memory_for_each_call_of_a_thread_that_the_main_one_feeds(self):
        said = self.assertEnds(self.launch("--grid", "1x1", "--", self.program("handed_over")))
        self.assertLess(int(said.split()[-1]), 100)

    def bytes_for_each(self, program):
        job = self.spawn(self.program(program))
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return int(job.output())

    @unsanitized
    def test_costs_its_node_few_bytes_for_each_if_those_failures_differ(self):
        self.assertLess(self.bytes_for_each("late_in_turn"), 16)

    @unsanitized
    def test_costs_its_node_few_bytes_for_each_subgroup_that_it_has_closed(self):
        self.assertLess(self.bytes_for_each("many_subgroups"), 16)

    @unsanitized
    # journal/bugs/late-ranks-failures-pile-up.md
    @known_issue(
        "memory",
        trigger="A rank makes no calls while failures pile up for it.",
        effect="Its node keeps 8 bytes for each that differs from the one before, and about 200 "
               "if it is like none of the last thousand.",
        way_round="Make the calls.")
    def test_nor_does_it_if_those_failures_differ(self):
        with symptom(r"^\d{1,3} != 0"):
            self.assertEqual(self.bytes_for_each("late_in_turn"), 0)

    @unsanitized
    # journal/bugs/late-ranks-failures-pile-up.md
    @known_issue(
        "memory",
        trigger="A program opens subgroups without end.",
        effect="To refuse a name that is used again, a node keeps 8 to 16 bytes for each, and "
               "about 200 for one that failed.",
        way_round="Keep subgroups open and reuse them.")
    def test_costs_its_node_no_memory_for_each_subgroup_that_it_has_closed(self):
        with symptom(r"^\d{1,3} != 0"):
            self.assertEqual(self.bytes_for_each("many_subgroups"), 0)

    @unsanitized
    # journal/bugs/late-rank-buffers-a-window-per-communicator.md
    def test_costs_its_node_no_window_for_each_communicator_with_a_call_open(self):
        job = self.launch("--grid", "1x3", "--wrap=false", "--suspicion-timeout", "60s", "--fail-fast", "--", self.program("many_open_calls"))
        job.exit_code()
        if "it is small" not in job.output() and "it has grown" not in job.output():
            raise CannotRun(job.output())
        self.assertIn("it is small", job.output())


@unsanitized  # They stand in for the same functions of the C library.
class WorstSignal(JobTest):
    def test_is_taken_by_a_leader_that_waits_for_a_local_rank(self):
        job = self.ranks([self.program("signal_in_a_lock"), "join"], "1x1", ranks_per_node=2,
                         start_timeout="600s").start([0])
        job.must_say([0], "joining")
        time.sleep(1)
        job[0].signal(signal.SIGUSR1)
        self.assertEnds(job[0])

    def test_does_not_silence_a_node_whichever_lock_of_the_library_it_finds_held(self):
        self.assertEnds(self.launch("--grid", "2x2", "--", self.program("signal_in_a_lock"), "locks"))

    def throwing_job(self, *arguments):
        (self.folder / "thrown").unlink(missing_ok=True)
        job = self.launch(*PAIRS, "--", self.program("throws_from_a_handler"), *arguments)
        wait_until((self.folder / "thrown").exists, "the handler")
        return job

    def test_may_throw_out_of_a_call(self):
        self.assertEqual(self.assertEnds(self.throwing_job(3)).count("through"), 8)
        leader = self.throwing_job(2)  # It may die of it, and its node with it.
        self.assertIsNotNone(leader.exit_code(), leader.output())
        self.assertGreaterEqual(leader.output().count("through"), 6)

    def test_may_throw_out_of_a_call_while_another_thread_waits_too(self):
        for rank in 3, 2:
            self.assertIsNotNone(self.throwing_job(rank, "beside").exit_code(8), "a rank hangs")

    # journal/bugs/signal-handler-silences-node.md
    @known_issue(
        "lost job or node",
        trigger="A signal handler interrupts the program's `malloc`, and runs for seconds.",
        effect="Its node can go silent, and be evicted.",
        way_round="Keep handlers short.")
    def test_does_not_silence_a_node_if_it_interrupts_malloc(self):
        with symptom(r"rank \d called abort\(1\)"):
            self.assertEnds(self.launch(
                "--grid", "2x2", "--", self.program("signal_in_a_lock"), "malloc",
                variables={"MALLOC_ARENA_MAX": "1", "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}))


if __name__ == "__main__":
    main()
