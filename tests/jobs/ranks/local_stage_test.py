"""A node's ranks move their own bytes through shared memory (src/runtime/stage_sheet.hpp)."""

import os
import signal
from pathlib import Path

from harness import GRIDCAST, JobTest, Process, Ranks, main, unsanitized, wait_until

OTHERS = (0, 2, 3, 4, 5, 6, 7)


def wait_for_stop(rank: Process) -> None:
    def is_stopped() -> bool:
        threads = Path(f"/proc/{rank.pid}").glob("task/*/stat")
        return all(") T " in stat.read_text() for stat in threads)

    wait_until(is_stopped, "a rank to stop")


class LocalStage(JobTest):
    def play(self, mode: str, grid: str, *settings: str) -> None:
        shape = "--grid", grid, "--ranks-per-node", 4
        self.assertEnds(self.launch(*shape, *settings, "--", self.program("local_stage"), mode))

    def start(self, mode: str) -> Ranks:
        command = [self.program("local_stage"), mode]
        return self.ranks(command, "1x2", ranks_per_node=4, emulate="false").start()

    def assert_all_end(self, job: Ranks) -> None:
        for rank in range(8):
            self.assertEnds(job[rank])

    def test_sums_are_in_rank_order_however_each_ranks_bytes_reach_the_node(self) -> None:
        self.play("bits", "1x1", "--emulate", "false")

    def test_long_collectives_are_right_on_one_node(self) -> None:
        self.play("collectives", "1x1")

    def test_long_collectives_are_right_between_nodes(self) -> None:
        self.play("collectives", "1x3", "--emulate", "false", "--transport", "tcp")

    def test_long_collectives_are_right_between_nodes_that_share_memory(self) -> None:
        self.play("collectives", "1x3", "--emulate", "false", "--transport", "memory")

    def test_long_collectives_are_right_if_a_node_reads_its_output_back(self) -> None:
        self.play("collectives", "1x3", "--algorithms", "broadcast=tree")

    def test_a_long_sum_needs_only_a_window_of_shared_memory(self) -> None:
        self.play("memory", "1x2", "--emulate", "false")

    def test_a_long_request_goes_on_while_its_rank_is_stopped(self) -> None:
        job = self.start("stopped-request")
        wait_for_stop(job[1])
        (self.folder / "go").touch()
        self.assertTrue(job.all_say(OTHERS, "returned"), job.output())
        job[1].signal(signal.SIGCONT)
        self.assert_all_end(job)

    def check_goes_on_without_the_program(self, mode: str) -> None:
        job = self.start(mode)
        job.must_say([1], "away")
        (self.folder / "go").touch()
        self.assertTrue(job.all_say(OTHERS, "returned"), job.output())
        (self.folder / "come-back").touch()
        self.assert_all_end(job)

    def test_a_zero_copy_request_goes_on_while_its_rank_is_busy(self) -> None:
        self.check_goes_on_without_the_program("busy")

    def test_a_blocking_call_goes_on_while_its_rank_is_in_a_signal_handler(self) -> None:
        self.check_goes_on_without_the_program("in-handler")

    def test_a_rank_that_stops_in_a_move_holds_up_and_spoils_no_other_call(self) -> None:
        job = self.start("stopped-in-move")
        wait_for_stop(job[1])
        self.assertTrue(job.all_say(OTHERS, "went on"), job.output())
        job[1].signal(signal.SIGCONT)
        self.assert_all_end(job)

    def test_a_rank_that_stops_in_a_move_keeps_no_links_from_others(self) -> None:
        command = [self.program("local_stage"), "stopped-borrower"]
        job = self.ranks(command, "3x3", ranks_per_node=2, wrap="off").start()
        wait_for_stop(job[17])
        (self.folder / "go").touch()
        self.assertTrue(job.all_say(range(6), "went on"), job.output())
        job[17].signal(signal.SIGCONT)
        for rank in range(18):
            self.assertEnds(job[rank])

    def test_short_calls_within_a_node_end_alike_with_and_without_meetings(self) -> None:
        shape = "--grid", "1x2", "--ranks-per-node", 4, "--emulate", "false"
        job = self.launch(*shape, "--", self.program("local_stage"), "meetings")
        if "some met" not in self.assertEnds(job):
            self.skipTest("the ranks have no cores to themselves here, and so never met")

    def test_short_calls_end_alike_and_meet_where_ranks_share_cores(self) -> None:
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-3:]))
        job = self.spawn("taskset", "-c", cores, GRIDCAST, "run", "--grid", "1x2", "--ranks-per-node", 4, "--emulate",
                         "false", "--", self.program("local_stage"), "meetings")
        self.assertIn("some met", self.assertEnds(job))

    @unsanitized  # LeakSanitizer must trace its own process.
    def test_ranks_need_no_right_to_any_processs_memory(self) -> None:
        if os.getuid() == 0:
            for path in self.folder, self.key:
                os.chown(path, 65534, 65534)
        command = [self.program("local_stage"), "undumpable"]
        job = self.ranks(command, "1x1", ranks_per_node=4)
        Path(job.variables["GRIDCAST_ADDRESSES"]).parent.chmod(0o755)
        job.start()
        for rank in range(4):
            self.assertEnds(job[rank])

    @unsanitized
    def test_a_leader_needs_no_address_space_for_its_ranks_requests(self) -> None:
        limited = "sh", "-c", 'ulimit -v 1000000; exec "$@"', "sh", self.program("local_stage")
        job = self.launch("--grid", "1x1", "--ranks-per-node", 8, "--", *limited, "requests")
        self.assertEnds(job)

    def test_too_low_a_limit_on_files_is_named(self) -> None:
        limited = "sh", "-c", 'ulimit -f 1000; exec "$@"', "sh", self.program("local_stage")
        job = self.launch("--grid", "1x1", "--ranks-per-node", 4, "--", *limited, "bits")
        self.assertNotEqual(job.exit_code(), 0)
        self.assertIn("raise `ulimit -f`", job.output())


if __name__ == "__main__":
    main()
