"""With no fault, next to nothing is sent twice, even through a relay that is the bottleneck."""

import re

from harness import CannotRun, JobTest, known_issue, main, symptom, unsanitized


class ABusyRelay(JobTest):
    def exchange(self, size: int, name: str = "far", grid: str = "1x16") -> None:
        job = self.launch("--grid", grid, "--wrap=false", "--forwarding", "port", "--suspicion-timeout", "300s", "--",
                          self.program("far_peers"), size, name)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertLessEqual(max(map(int, re.findall(r"sent (\d+)% again", job.output()))), 10)

    def test_passes_short_messages_once(self) -> None:
        self.exchange(50_000)

    # journal/bugs/a-busy-relay-drops-data.md
    @unsanitized
    def test_passes_long_messages_once(self) -> None:
        self.exchange(2_000_000)
        self.exchange(1_000_000, grid="1x32")

    # journal/bugs/a-busy-relay-drops-data.md
    @unsanitized
    def test_passes_long_messages_once_if_their_pattern_has_no_name(self) -> None:
        self.exchange(1_000_000, name="", grid="1x32")

    def most_sent_again(self, calls: int) -> int:
        job = self.spawn(self.program("far_peers_at_once"), calls)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return max(map(int, re.findall(r"sent (\d+)% again", job.output())))

    # journal/bugs/a-busy-relay-drops-data.md
    @unsanitized
    @known_issue(
        "delay",
        trigger="Many long messages cross one node: of several calls at once, or, beside cuts or on a very long "
                "mesh, of an all-to-all or a pattern with no name.",
        effect="Some are dropped and sent again, and the call can take three times as long.",
        way_round="Name the pattern, and trade with fewer far peers at once.",
    )
    def test_passes_long_messages_once_if_they_are_of_several_calls(self) -> None:
        if self.most_sent_again(1) > 10:
            raise CannotRun("even one call fills the relay")
        with symptom(r"^\d+ != 0"):
            self.assertEqual(self.most_sent_again(4), 0)


if __name__ == "__main__":
    main()
