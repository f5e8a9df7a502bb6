"""A load costs about the same whether it is open all at once, or a little at a time."""

import re

from harness import CannotRun, JobTest, known_issue, main, symptom, unsanitized


class ManyOpen(JobTest):
    def cost(self, load: str, count: int, at_once: int) -> tuple[float, int]:
        """The CPU seconds of all simulated nodes, and the bytes that they sent again."""
        job = self.spawn(self.program("many_open"), load, count, at_once)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        seconds, resent = job.output().split()
        return float(seconds), int(resent)

    def assert_costs_little_more(self, load: str, count: int, few: int) -> None:
        times = self.cost(load, count, count)[0] / self.cost(load, count, few)[0]
        self.assertLess(times, 4, "times the work")

    # journal/bugs/closing-many-communicators-evicts-a-node.md
    @unsanitized
    @known_issue(
        "lost job or node",
        trigger="A rank closes tens of thousands of communicators together, as a save can.",
        effect="The work grows with their square: 24,000 take 40 s, or get the healthy node evicted.",
        way_round="Close a hundred at a time, or use the same names again.",
    )
    def test_communicators_close_together(self) -> None:
        with symptom("times the work"):
            self.assert_costs_little_more("closings", 4000, few=100)

    # journal/bugs/short-messages-to-one-rank-stall-the-job.md
    @unsanitized
    @known_issue(
        "hang or refusal",
        trigger="With emulated links, 150,000 short messages to one rank are open at once.",
        effect="The job stalls for over a minute, and healthy links can be called slow.",
        way_round="Wait for them a hundred at a time.",
    )
    def test_short_messages_reach_one_rank(self) -> None:
        with symptom("times the work"):
            self.assert_costs_little_more("short_messages", 2000, few=100)

    # journal/bugs/open-sums-on-many-communicators-stall-the-job.md
    @unsanitized
    @known_issue(
        "hang or refusal",
        trigger="Thousands of communicators each have a sum open.",
        effect="The job stalls: 3,000 sums of 40 kB take over 50 s, for 7 s in tens.",
        way_round="Wait for them ten at a time.",
    )
    def test_sums_end_on_each_communicator(self) -> None:
        with symptom("times the work"):
            self.assert_costs_little_more("sums", 300, few=10)

    # journal/bugs/open-long-messages-overrun-a-relay.md
    @unsanitized
    @known_issue(
        "delay",
        trigger="Many long messages to one far rank are open at once.",
        effect="A relay drops what it cannot hold. 1,500 of 2 MB take ten times as long, and a healthy link is "
        "called lossy.",
        way_round="Wait for them a few at a time.",
    )
    def test_long_messages_cross_a_relay_once(self) -> None:
        if self.cost("long_messages", 40, 1)[1] > 0:
            raise CannotRun("even one message fills the relay")
        resent = self.cost("long_messages", 40, 40)[1]
        with symptom("bytes were sent again"):
            self.assertLess(resent, 800_000, "bytes were sent again")


class ANodesCommunicators(JobTest):
    # journal/bugs/a-nodes-ninth-communicator-is-slow.md
    @known_issue(
        "delay",
        trigger="A node's ranks have had eight communicators among themselves, even if those are destroyed.",
        effect="Short calls on all later ones miss shared memory, and take eleven times as long.",
        way_round="Keep such communicators, and use them again.",
    )
    def test_meet_in_shared_memory_however_many_went_before(self) -> None:
        job = self.launch(
            "--grid", "1x2", "--ranks-per-node", 2, "--emulate=false", "--", self.program("node_sums_in_rounds")
        )
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        met = [int(number) for number in re.findall(r"round (\d+) met", job.output())]
        if not met:
            self.skipTest("the ranks never meet on this machine")
        with symptom("^[1-8] not greater than 8"):
            self.assertGreater(max(met), 8, job.output())


if __name__ == "__main__":
    main()
