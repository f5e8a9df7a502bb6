"""Correct calls that are unusually many, or have unusually many parts."""
import re
from pathlib import Path

from harness import GRIDCAST, CannotRun, JobTest, Process, known_issue, main, unsanitized, wait_until, within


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
    @known_issue(
        "hang or refusal",
        trigger="One rank's exchange has ten million messages.",
        effect="Its node falls silent while it sorts them, and is evicted.",
        way_round="Pack each peer's messages into one.")
    def test_millions_of_messages_evict_nobody(self) -> None:
        for millions in 5, 10, 20:  # A faster processor needs more.
            self.assertEqual(self.assertEnds(self.begin_exchange(millions * 10**6)).count("all was sound"), 3)

    # journal/bugs/open-calls-outgrow-the-file-limit.md
    @known_issue(
        "hang or refusal",
        trigger="Nodes have several ranks, `ulimit -f` allows 64 MiB, and a rank has some 1,500 calls open.",
        effect="The rank aborts, and does not say why.",
        way_round="Raise `ulimit -f`.")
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
    @known_issue(
        "memory",
        trigger="A node pauses in a long all-to-all.",
        effect="Its traffic piles up on another node: 130 MiB on a ring of 32, and more on larger grids.",
        way_round="Leave that much memory free, or trade shorter blocks.")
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


if __name__ == "__main__":
    main()
