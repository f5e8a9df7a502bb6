"""With no fault, next to nothing is sent twice, even through a relay that is the bottleneck."""

import re

from harness import CannotRun, JobTest, known_issue, main, unsanitized


class ABusyRelay(JobTest):
    def exchange(self, size: int) -> None:
        job = self.launch("--grid", "1x16", "--wrap=false", "--forwarding", "port", "--suspicion-timeout", "300s", "--",
                          self.program("far_peers"), size)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertLessEqual(max(map(int, re.findall(r"sent (\d+)% again", job.output()))), 10)

    def test_passes_short_messages_once(self) -> None:
        self.exchange(50_000)

    # journal/bugs/a-busy-relay-drops-data.md
    @unsanitized
    @known_issue(
        "delay",
        trigger="Many long messages of an exchange cross one node, as on a long mesh.",
        effect="They are dropped and sent again, and the call can take five times as long.",
        way_round="Trade with fewer far peers at once.",
    )
    def test_passes_long_messages_once(self) -> None:
        self.exchange(2_000_000)


if __name__ == "__main__":
    main()
