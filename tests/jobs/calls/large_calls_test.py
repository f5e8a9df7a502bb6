"""Correct calls that are unusually many, or have unusually many parts."""
import os
import re
import signal
import time
from pathlib import Path

from harness import GRIDCAST, CannotRun, JobTest, Process, known_issue, main, symptom, unsanitized, wait_until, within

LEADERS_MEGABYTES = 48  # See docs/settings.md.


def peak_megabytes(pid: str) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


class LargeCalls(JobTest):
    def begin_exchange(self, messages: int) -> Process:
        for _ in range(5):  # With so short a timeout, a busy host may evict a node beforehand.
            job = self.launch("--grid", "1x3", "--suspicion-timeout", "1s", "--fail-fast", "--",
                              self.program("large_calls"), "messages", messages)
            if job.says("[0] begins"):
                return job
        raise CannotRun(job.output())

    # journal/bugs/many-messages-evict-their-node.md
    def test_millions_of_messages_evict_nobody(self) -> None:
        for millions in 5, 10, 20:  # A faster processor needs more.
            self.assertEqual(self.assertEnds(self.begin_exchange(millions * 10**6)).count("all was sound"), 3)

    # journal/bugs/open-calls-outgrow-the-file-limit.md
    def test_thousands_of_open_calls_need_no_more_than_the_documented_file_limit(self) -> None:
        job = self.spawn("prlimit", f"--fsize={64 << 20}", "--core=0", GRIDCAST, "run", "--grid", "1x2",
                         "--ranks-per-node", 2, "--emulate", "off", "--fail-fast", "--",
                         self.program("large_calls"), "requests", 2500)
        job.must_say("begins")
        self.assertFalse(job.says("terminate called"), job.output())
        if job.exit_code() != 0 or job.output().count("all was sound") != 4:
            raise CannotRun(job.output())

    # journal/bugs/pause-in-an-all-to-all-fills-a-relay.md
    @unsanitized
    def test_a_pause_in_an_all_to_all_costs_no_memory(self) -> None:
        nodes, allowed = 32, 2 * 24 + 8  # MiB of packets each way, and spare ones. See docs/settings.md.
        job = self.launch("--grid", f"1x{nodes}", "--bandwidth", "200Mbit/s", "--forwarding", "port",
                          "--suspicion-timeout", "300s", "--", self.program("large_calls"), "blocks", 512 << 10)
        wait_until(lambda: job.output().count("is process") == nodes, "the ranks' buffers")
        before = {pid: peak_megabytes(pid) for pid in re.findall(r"is process (\d+)", job.output())}

        def most_growth() -> int:
            return max(peak_megabytes(pid) - megabytes for pid, megabytes in before.items())

        (self.folder / "go").touch()
        job.must_say("pauses")
        within(40, lambda: most_growth() > allowed)
        self.assertLessEqual(most_growth(), allowed)

    @unsanitized
    def test_an_all_to_all_ends_within_the_bound_after_a_pause_of_2_s(self) -> None:
        job = self.launch("--grid", "1x32", "--forwarding", "port", "--suspicion-timeout", "300s", "--",
                          self.program("large_calls"), "blocks", 1 << 20)
        (self.folder / "go").touch()
        job.must_say("pauses")
        paused = int(re.findall(r"\[31\] is process (\d+)", job.output())[0])
        wait_until(lambda: "(stopped)" in Path(f"/proc/{paused}/status").read_text(), "the pause")
        time.sleep(2)
        os.kill(paused, signal.SIGCONT)
        self.assertEqual(self.assertEnds(job).count("all was sound"), 32)
        self.assertLessEqual(max(map(int, re.findall(r"held (\d+)", job.output()))), LEADERS_MEGABYTES)

    @unsanitized
    def test_a_pause_of_2_s_on_32x32_stays_within_the_bound_and_shares_no_link(self) -> None:
        said = self.assertEnds(self.spawn(self.program("pause_in_an_all_to_all"), 32, 32, 200_000, "port", 2000, 128))
        self.assertIn("128 exact, 0 conflicts", said)
        self.assertLessEqual(int(re.findall(r"(\d+) MiB held", said)[0]), LEADERS_MEGABYTES // 2)


# journal/bugs/leader-keeps-its-rings-pages.md
class ALeadersMemory(JobTest):
    FOR_WINDOWS = LEADERS_MEGABYTES - 14 - 8 - 4  # The rest is code, the local stage and spare packets.

    def windows(self, *call: object) -> int:
        program = self.spawn(self.program("windows_of_a_plan"), *call)
        if program.exit_code() != 0:
            raise CannotRun(program.output())
        return int(program.output())

    @unsanitized
    def test_stays_within_the_bound_while_each_node_pauses_in_turn(self) -> None:
        job = self.launch("--grid", "3x4", "--ranks-per-node", 2, "--bandwidth", "10Gbit/s", "--suspicion-timeout",
                          "300s", "--", self.program("large_calls"), "sums", 32_000_000)
        for rank in range(0, 24, 2):
            job.must_say(f"[{rank}] is process")
            leader = int(re.findall(rf"\[{rank}\] is process (\d+)", job.output())[0])
            os.kill(leader, signal.SIGSTOP)
            time.sleep(0.5)
            os.kill(leader, signal.SIGCONT)
            time.sleep(0.2)
        for pid in set(re.findall(r"is process (\d+)\n", job.output())):
            rings = re.findall(r"memfd:gridcast-link.*?Rss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text(), re.S)
            self.assertLessEqual(sum(map(int, rings)) >> 10, 8)
        (self.folder / "stop").touch()
        self.assertEqual(self.assertEnds(job).count("all was sound"), 24)
        self.assertLessEqual(max(map(int, re.findall(r"held (\d+)", job.output()))), LEADERS_MEGABYTES)

    def test_has_room_for_the_windows_of_a_long_sum_on_four_ports(self) -> None:
        self.assertLessEqual(self.windows("sum", 4), self.FOR_WINDOWS)

    def test_has_room_for_the_windows_of_a_long_broadcast(self) -> None:
        self.assertLessEqual(self.windows("broadcast", 1), self.FOR_WINDOWS)

    @known_issue(
        "memory",
        trigger="With emulation off, a node pauses in a sum of 100 MB or more that goes by rows and columns.",
        effect="A leader can exceed its 48 MiB: 59 as measured, with two ranks and link threads.",
        way_round="Leave 100 MiB free, or sum the vector in parts.")
    def test_has_room_for_the_windows_of_a_long_sum_by_rows_and_columns(self) -> None:
        with symptom(r"^\d\d not less than or equal to"):
            self.assertLessEqual(self.windows("sum", 1, "row-column"), self.FOR_WINDOWS)


if __name__ == "__main__":
    main()
