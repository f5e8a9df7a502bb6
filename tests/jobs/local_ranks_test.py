"""What passes between a node's leader and its local ranks."""
import signal
import time
from pathlib import Path

from harness import JobTest, known_issue, main, unsanitized, wait_until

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


class LostPartner(JobTest):
    """Rank 2 leads the node of rank 3."""

    OTHERS = (0, 1, 4, 5, 6, 7)

    def join(self, *arguments, **settings):
        job = self.ranks([self.program("lost_partner"), *arguments], "2x2", ranks_per_node=2, **settings).start()
        job.must_say(range(8), "joined")
        return job

    def stop_leader(self, job):
        job[2].signal(signal.SIGSTOP)
        wait_until(lambda: all(") T " in stat.read_text() for stat in Path(f"/proc/{job[2].pid}").glob("task/*/stat")),
                   "the leader to stop")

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

    @known_issue
    def test_a_raw_child_does_not_hide_a_leaders_death_if_the_silent_are_waited_for(self):
        job = self.join("child-outlives", 2, evict_silent="off")
        self.go()
        wait_until(lambda: job[2].popen.poll() is not None, "the leader to die")
        self.assertTrue(job.all_say(self.OTHERS, "left", seconds=6), job.output())

    def check_end_of_waiting(self, how):
        job = self.join(how, isolation_timeout="1s")
        self.stop_leader(job)
        self.go()
        self.assertIn("leader has not run", self.assertEnds(job[3], -signal.SIGKILL))

    def test_a_call_does_not_wait_for_ever_for_a_stopped_leader(self):
        self.check_end_of_waiting("barrier")

    def test_abandon_does_not_wait_for_ever_for_a_stopped_leader(self):
        self.check_end_of_waiting("abandon")

    def test_a_timed_wait_returns_and_a_stopped_leader_is_waited_for_if_the_silent_are(self):
        job = self.join("timed", evict_silent="off", isolation_timeout="1s")
        self.stop_leader(job)
        self.go()
        self.assertTrue(job[3].says("still open"), job.output())
        self.assertIsNone(job[3].exit_code(seconds=7), job.output())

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

    def test_gives_borrowed_links_back(self):
        self.play(("--grid", "3x3", "--wrap", "off"), "borrowed")


if __name__ == "__main__":
    main()
