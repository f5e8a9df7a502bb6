"""What a program does to its own process must not silence or end its node."""
import socket
import subprocess
from pathlib import Path

from harness import PATIENCE, JobTest, main, unsanitized, within


class FullStandardError(JobTest):
    def warn_unread(self, ending, code, others_say="outcome: "):
        """The ring round a dead node cannot run the algorithm that is asked for, and rank 0 says so."""
        others = [1, 2, 3, 5, 6, 7, 8]
        job = self.ranks([self.program("hindered_node"), "full-stderr", ending], "3x3", dead="4",
                         algorithms="broadcast=fences", suspicion_timeout="30s")
        job.start(others).start([0], stderr=subprocess.PIPE)
        unread = job[0].popen.stderr
        self.addCleanup(unread.close)
        self.assertTrue(job.all_say([*others, 0], "outcome: ", 120), job.output())
        self.assertEqual(job.output().count("outcome: success"), 8, job.output())

        (self.folder / "end").touch()
        self.assertTrue(job.all_say(others, others_say, 120), job.output())
        self.assertIsNone(job[0].exit_code(3), "it has ended, and its warning is lost")
        self.assertIn(b"broadcast=fences was asked for", unread.read())
        self.assertEnds(job[0], code)

    def test_evicts_nobody_and_keeps_the_warning_of_a_rank_that_leaves(self):
        self.warn_unread("leave", 0)

    def test_keeps_the_warning_of_a_rank_that_fails(self):
        self.warn_unread("fail", 3)

    def test_does_not_keep_the_others_waiting_for_a_rank_that_has_failed(self):
        self.warn_unread("fail-alone", 3, "went on without rank 0")

    def test_nor_for_one_that_has_aborted(self):
        self.warn_unread("abort-alone", 3, "went on without rank 0")


class HeldPlanning(JobTest):
    def go_on(self, mode, survivors):
        """Nobody is evicted for silence, so rank 0's node must take part in each decision."""
        job = self.ranks([self.program("held_planning"), mode], "2x2", evict_silent="off").start()
        self.assertTrue(job.all_say(survivors, f"summed over {len(survivors)}", 120), job.output())
        for rank in survivors:
            self.assertEnds(job[rank])
        return job

    def test_a_deadline_fires_meanwhile(self):
        self.go_on("deadline", [0, 1, 2, 3])

    def test_a_death_is_agreed_meanwhile(self):
        self.go_on("death", [0, 1, 2])

    def test_its_rank_can_exit_meanwhile(self):
        self.assertEnds(self.go_on("exit", [1, 2, 3])[0], 3)


class ScarceCpu(JobTest):
    def test_a_node_stays_whose_work_takes_twice_the_timeout_in_one_go(self):
        job = self.ranks([self.program("slow_node")], "2x2", ranks_per_node=2).start()
        for rank in range(8):
            self.assertEnds(job[rank], seconds=120)

    def test_it_is_not_taken_to_keep_stalling_if_more_such_work_follows(self) -> None:
        job = self.ranks([self.program("slow_node"), "twice"], "2x2", ranks_per_node=2).start()
        for rank in reversed(range(8)):
            self.assertEnds(job[rank], seconds=120)

    def test_a_node_frees_nothing_that_would_have_it_wait_for_its_planner(self):
        job = self.ranks([self.program("planners_memory")], "2x2", evict_silent="off").start()
        for rank in range(3):
            self.assertEnds(job[rank], seconds=120)


class NoMoreThreads(JobTest):
    def survive(self, job):
        """Nobody is evicted for silence, so the rest must find that the dead node's address refuses calls."""
        others = [0, 2, 3]
        job.start().must_say(range(4), "ready")
        (self.folder / "go").touch()
        self.assertTrue(job.all_say(others, "survived with 3", 120), job.output())
        saved = self.folder / "state/node-0/map.toml"
        self.assertTrue(within(PATIENCE, lambda: saved.exists() and 'dead = "1"' in saved.read_text()))
        (self.folder / "end").touch()
        for rank in others:
            self.assertEnds(job[rank])

    def job(self):
        return self.ranks([self.program("hindered_node"), "no-threads"], "2x2", state=self.folder / "state",
                          evict_silent="off")

    @unsanitized
    def test_a_death_is_survived_and_recorded(self):
        self.survive(self.job())

    @unsanitized
    def test_a_death_is_survived_where_hosts_have_names(self):
        job = self.job()
        job.variables["GRIDCAST_LISTEN"] = job.addresses[0][0]  # The ports are free only there.
        # Only a lookup can read an address that is written as one number.
        Path(job.variables["GRIDCAST_ADDRESSES"]).write_text("".join(
            f"{int.from_bytes(socket.inet_aton(host), 'big')}:{port}\n" for host, port in job.addresses))
        self.survive(job)

    @unsanitized
    def test_a_custom_operation_does_not_hold_up_its_node(self):
        job = self.ranks([self.program("hindered_node"), "operation"], "2x2", evict_silent="off")
        job.start().must_say(range(4), "ready")
        self.assertTrue(job.all_say(range(4), "summed", 60), job.output())


if __name__ == "__main__":
    main()
