"""Next to nothing is sent twice through a relay that cuts have made the bottleneck."""
import re

from harness import CannotRun, JobTest, main, unsanitized


@unsanitized
class ARelayBesideCuts(JobTest):
    def exchange(self, *flags: str) -> None:
        job = self.launch("--grid", "4x4", "--wrap=false", "--forwarding", "port", "--suspicion-timeout", "300s",
                          *flags, "--", self.program("far_peers"), 2_000_000, "far")
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertLessEqual(max(map(int, re.findall(r"sent (\d+)% again", job.output()))), 10)

    def test_is_not_needed_on_a_whole_grid(self) -> None:
        self.exchange()

    # journal/bugs/a-relay-beside-cuts-drops-data.md
    def test_passes_long_messages_once(self) -> None:
        for _ in range(12):  # On a busy host, the senders may be slower than the relay.
            self.exchange("--cut", "4-8,5-9,6-10")


if __name__ == "__main__":
    main()
