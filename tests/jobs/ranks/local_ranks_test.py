"""What passes between a node's leader and its local ranks."""
import os
import signal
import time
from pathlib import Path

from harness import CannotRun, JobTest, known_issue, main, symptom, unsanitized, wait_until

PAIRS = ("--grid", "2x2", "--ranks-per-node", 2)


class LocalRankMemory(JobTest):
    def exec_in_broadcast(self, mode):
        job = self.ranks([self.program("local_rank_memory"), mode], "2x2", ranks_per_node=2,
                         suspicion_timeout="60s").start()
        job.must_say([0, *range(2, 8)], "called")
        (self.folder / "all-have-called").touch()
        self.assertTrue(job.all_say(range(2, 8), "ended"), job.output())
        self.assertNotIn("WRONG", job.output())
        self.assertTrue(job[1].says("the successor is untouched"), job.output())

    @unsanitized
    def test_is_not_read_after_an_exec(self):
        self.exec_in_broadcast("exec-as-root")

    @unsanitized
    def test_is_not_written_after_an_exec(self):
        self.exec_in_broadcast("exec-as-receiver")

    @unsanitized
    def test_outlasts_the_main_thread(self):
        self.assertEnds(self.launch(*PAIRS, "--", self.program("local_rank_memory"), "main-ends"))

    @unsanitized
    def test_is_lent_without_replacing_the_tracer(self):
        output = self.assertEnds(self.launch(*PAIRS, "--", self.program("local_rank_memory"), "tracer"))
        self.assertNotIn("WRONG", output)

    def check_protection(self, mode: str, reason: str) -> None:
        # Short buffers are copied whole, and long ones pass through a window.
        for size in os.sysconf("SC_PAGESIZE"), 64 << 10:
            (self.folder / "go").unlink(missing_ok=True)
            job = self.ranks([self.program("local_rank_memory"), mode, size], "2x2", ranks_per_node=2,
                             suspicion_timeout="60s")
            job.start(variables={name: os.environ.get(name, "") + ":handle_segv=0"
                                 for name in ("ASAN_OPTIONS", "TSAN_OPTIONS")})
            job.must_say(range(8), "summed")
            (self.folder / "go").touch()
            self.assertTrue(job.all_say(range(2, 8), "ended"), job.output())
            self.assertNotIn("WRONG", job.output())
            self.assertEnds(job[1], -signal.SIGSEGV)
            self.assertRegex(job[1].output(), f"rank 1 .*ends, because {reason}")

    def test_is_not_read_where_the_program_may_not(self):
        self.check_protection("no-reading", "its input cannot be read")

    def test_is_not_written_where_the_program_may_not(self):
        self.check_protection("no-writing", "its output cannot be written")

    def test_that_is_protected_is_left_to_the_programs_own_handler(self) -> None:
        job = self.launch(*PAIRS, "--", self.program("local_rank_memory"), "mends-faults")
        self.assertNotIn("cannot be", self.assertEnds(job))


class LostPartner(JobTest):
    """Rank 2 leads the node of rank 3."""

    OTHERS = (0, 1, 4, 5, 6, 7)

    def join(self, *arguments, **settings):
        job = self.ranks([self.program("lost_partner"), *arguments], "2x2", ranks_per_node=2, **settings).start()
        job.must_say(range(8), "joined")
        return job

    def wait_for_stop(self, rank):
        wait_until(lambda: all(") T " in stat.read_text() for stat in Path(f"/proc/{rank.pid}").glob("task/*/stat")),
                   "a rank to stop")

    def stop_leader(self, job):
        job[2].signal(signal.SIGSTOP)
        self.wait_for_stop(job[2])

    def go(self, cue="go"):
        (self.folder / cue).touch()

    def check_death_behind_a_child(self, how, victim):
        job = self.join(how, victim)
        self.go()
        self.assertEnds(job[5 - victim], -signal.SIGKILL)
        self.assertTrue(job.all_say(self.OTHERS, "left"), job.output())

    def test_a_raw_child_does_not_hide_a_local_ranks_death(self):
        self.check_death_behind_a_child("child-outlives", 3)

    def test_a_raw_child_does_not_hide_a_local_ranks_exec(self):
        self.check_death_behind_a_child("child-outlives-exec", 3)

    def test_a_raw_child_does_not_hide_a_leaders_death(self):
        self.check_death_behind_a_child("child-outlives", 2)

    def test_a_raw_child_does_not_hide_a_leaders_death_if_the_silent_are_waited_for(self):
        job = self.join("child-outlives", 2, evict_silent="off")
        self.go()
        wait_until(lambda: job[2].popen.poll() is not None, "the leader to die")
        self.assertTrue(job.all_say(self.OTHERS, "left", seconds=6), job.output())

    def test_nor_does_it_then_hide_the_end_of_a_nodes_only_rank_over_tcp(self):
        for how, victim in ("child-outlives", 0), ("child-outlives-exec", 3):
            (self.folder / "go").unlink(missing_ok=True)
            job = self.ranks([self.program("lost_partner"), how, victim], "2x2", evict_silent="off",
                             transport="tcp").start()
            job.must_say(range(4), "joined")
            self.go()
            self.assertTrue(job.all_say({0, 1, 2, 3} - {victim}, "left"), job.output())

    def check_end_of_waiting(self, how):
        job = self.join(how, isolation_timeout="1s")
        self.stop_leader(job)
        self.go()
        said = self.assertEnds(job[3], -signal.SIGKILL)
        self.assertIn("ends, because its node's leader has not run", said)
        return said

    def test_a_call_does_not_wait_for_ever_for_a_stopped_leader(self):
        self.assertRegex(self.check_end_of_waiting("barrier"), r"(.*no longer in the map.*\n){2}returned")

    def test_abandon_does_not_wait_for_ever_for_a_stopped_leader(self):
        self.check_end_of_waiting("abandon")

    def test_abandon_returns_at_once_though_the_leader_is_stopped(self):
        job = self.join("abandon")
        self.stop_leader(job)
        self.go()
        job.must_say([3], "abandoning")
        self.assertTrue(job[3].says("abandoned", seconds=3), job.output())

    def abandon_without_memory(self):
        job = self.join("no-memory", suspicion_timeout="60s")
        self.stop_leader(job)
        self.go()
        job.must_say([3], "abandoning")
        return job

    @unsanitized
    def test_abandon_needs_no_memory_to_return_though_the_leader_is_stopped(self):
        job = self.abandon_without_memory()
        self.assertTrue(job[3].says("abandoned", seconds=3), job.output())

    @unsanitized
    def test_without_memory_it_returns_once_the_leader_runs(self):
        job = self.abandon_without_memory()
        time.sleep(1)  # It has tried to copy its buffers.
        job[2].signal(signal.SIGCONT)
        self.assertTrue(job[3].says("abandoned"), job.output())

    def abandon_in_mid_call(self, *arguments, program="leader_stops_in_a_call", strike=""):
        job = self.ranks([self.program(program), *arguments], "2x2", ranks_per_node=2,
                         suspicion_timeout="60s")
        job.start([2], variables={"GRIDCAST_STRIKE": strike}).start([3, *self.OTHERS])
        job.must_say(range(8), "joined")
        self.wait_for_stop(job[2])
        self.go()
        self.assertTrue(job[3].says("abandoned"), job.output())
        job[2].signal(signal.SIGCONT)
        self.assertTrue(job.all_say(range(8), "returned"), job.output())
        self.assertNotIn("WRONG", job.output())

    def test_a_leader_that_was_stopped_just_before_a_write_leaves_abandoned_buffers_alone(self):
        self.abandon_in_mid_call("write")

    def test_nor_does_it_read_them(self):
        self.abandon_in_mid_call("read")

    def test_nor_does_it_find_a_later_calls_bytes_in_their_copies(self):
        self.abandon_in_mid_call("read", "shared")

    def test_nor_does_it_have_their_custom_operation_run(self):
        self.abandon_in_mid_call("read", "custom")

    def test_a_leader_that_was_about_to_read_an_abandoned_splits_colour_lives(self):
        self.abandon_in_mid_call(program="leader_stops_in_a_split", strike="stop:started:2")

    def test_so_does_one_that_was_about_to_read_all_the_colours_back(self):
        self.abandon_in_mid_call(program="leader_stops_in_a_split", strike="stop:delivered:2")

    def test_abandon_frees_a_thread_whose_calls_have_filled_a_stopped_leaders_socket(self):
        job = self.join("flood")
        self.stop_leader(job)
        self.go()
        self.assertTrue(job[3].says("all evicted"), job.output())

    def test_a_timed_wait_returns_though_the_leader_stopped_with_a_backlog_for_the_rank(self):
        job = self.join("many", suspicion_timeout="60s")
        self.wait_for_stop(job[3])
        self.go()
        job.must_say([2, *self.OTHERS], "returned")
        self.stop_leader(job)
        job[3].signal(signal.SIGCONT)
        self.assertTrue(job[3].says("returned"), job.output())
        job[2].signal(signal.SIGCONT)
        for rank in range(8):
            self.assertEnds(job[rank])

    def test_a_timed_wait_returns_and_a_stopped_leader_is_waited_for_if_the_silent_are(self):
        job = self.join("timed", evict_silent="off", isolation_timeout="1s")
        self.stop_leader(job)
        self.go()
        self.assertTrue(job[3].says("still open"), job.output())
        self.assertIsNone(job[3].exit_code(seconds=7), job.output())

    def test_a_stopped_ranks_many_requests_go_on_without_it_and_are_heard_of_in_order(self):
        self.check_order_of_a_backlog()

    def test_so_they_are_if_no_file_may_hold_their_outcomes(self):
        self.check_order_of_a_backlog("small-files")

    def check_order_of_a_backlog(self, *limit):
        job = self.join("many", *limit, suspicion_timeout="60s")
        self.wait_for_stop(job[3])
        self.go()
        self.assertTrue(job.all_say(self.OTHERS, "returned"), job.output())
        job.must_say([2], "returned")
        self.stop_leader(job)
        job[3].signal(signal.SIGCONT)
        job.must_say([3], "asking")
        self.assertTrue(job[3].says("all have landed"), job.output())  # With no help from its leader.
        job[2].signal(signal.SIGCONT)
        self.assertTrue(job[3].says("returned"), job.output())

    def test_a_punctual_rank_is_not_blamed_for_its_leaders_pause(self):
        job = self.join("deadline", suspicion_timeout="60s")
        job.must_say([2], "called")
        self.stop_leader(job)
        self.go()
        job.must_say([3], "called")
        time.sleep(0.5)
        self.go("others-go")
        job.must_say(self.OTHERS, "called")
        time.sleep(1)  # The deadline passes.
        job[2].signal(signal.SIGCONT)
        self.assertTrue(job.all_say(range(8), "returned"), job.output())
        self.assertNotIn("3 at (0,1)", job.output())

    @unsanitized  # They stand in for the same functions of the C library.
    def test_a_punctual_leader_is_not_blamed_for_its_own_pause(self):
        job = self.ranks([self.program("paused_after_a_call")], "2x2", suspicion_timeout="60s").start()
        job.must_say(range(4), "joined")
        self.go("first-go")
        self.wait_for_stop(job[1])
        self.go()
        job.must_say([0, 2, 3], "called")
        time.sleep(1)  # The deadline passes.
        job[1].signal(signal.SIGCONT)
        self.assertTrue(job.all_say(range(4), "returned"), job.output())
        self.assertNotIn("1 at (0,1)", job.output())


class HeldOperation(JobTest):
    def play(self, layout, *arguments):
        self.assertEnds(self.launch(*layout, "--suspicion-timeout", "60s", "--", self.program("held_operation"), *arguments))

    def test_on_a_leader_holds_up_no_other_call(self):
        self.play(PAIRS, "same-rank", 2)

    def test_on_a_local_rank_holds_up_no_other_call(self):
        self.play(PAIRS, "same-rank", 3)

    def test_on_a_leader_holds_back_its_failure_and_the_next_calls_bytes(self):
        self.play(PAIRS, "order", 2)

    def test_on_a_local_rank_holds_back_its_failure_and_the_next_calls_bytes(self):
        self.play(PAIRS, "order", 3)

    def test_on_a_leader_does_not_run_twice_at_once(self):
        self.play(PAIRS, "again", 2)

    def test_on_a_local_rank_does_not_run_twice_at_once(self):
        self.play(PAIRS, "again", 3)

    def test_gives_borrowed_links_back(self):
        self.play(("--grid", "3x3", "--wrap", "off"), "borrowed")

    def test_holds_up_no_other_row_though_each_use_is_brief(self):
        self.play(("--grid", "3x3", "--wrap", "off"), "briefly")


# journal/bugs/operations-share-scratch-space.md
operations_hold_each_other_up = known_issue(
    "hang or refusal",
    trigger="A custom operation is slow, or waits for another call with one, as for a lock that "
            "is held across that call.",
    effect="It holds up its rank's other custom operations. If it waits for one, both hang, even "
           "with a deadline. The drop-in is not affected.",
    way_round="Let no operation wait for another call.")


class SharedScratch(JobTest):
    def job(self, mode):
        return self.launch("--grid", "1x2", "--suspicion-timeout", "60s", "--", self.program("shared_scratch"), mode)

    def said(self, mode):
        job = self.job(mode)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return job.output()

    def test_two_operations_take_turns(self):
        self.assertIn("it is right", self.said("computes"))

    def test_one_that_sleeps_keeps_its_turn(self):
        for mode in "sleeps", "dozes":
            self.assertIn("it is right", self.said(mode), mode)

    def test_another_does_not_find_what_a_sleeper_has_left(self):
        self.assertIn("it is right", self.said("dirties"))

    def test_an_exception_during_its_sleep_costs_no_node(self):
        self.assertIn("it is right", self.assertEnds(self.job("throws")))

    def test_an_exception_during_its_sleep_does_not_reach_the_table_that_an_operation_owns(self):
        self.assertIn("it is right", self.assertEnds(self.job("destroys")))

    @operations_hold_each_other_up
    def test_one_may_wait_for_a_lock_that_is_held_across_the_others_call(self):
        with symptom("'HELD UP' unexpectedly found"):
            self.assertNotIn("HELD UP", self.said("locks"))

    @operations_hold_each_other_up
    def test_one_that_computes_for_long_does_not_hold_up_another(self):
        with symptom("'HELD UP' unexpectedly found"):
            self.assertNotIn("HELD UP", self.said("spins"))

    @operations_hold_each_other_up
    def test_nor_does_one_that_polls(self):
        with symptom("'HELD UP' unexpectedly found"):
            self.assertNotIn("HELD UP", self.said("polls"))


if __name__ == "__main__":
    main()
