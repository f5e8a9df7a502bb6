"""abandon() takes a request's buffers back at once, also in a job that has lost a rank."""

import re

from harness import JobTest, main


class AbandoningAfterARestore(JobTest):
    def is_quick_on(self, communicator: str) -> None:
        program = self.program("abandons_after_a_restore")
        job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--", program, communicator)
        job.must_say("ms to abandon")
        self.assertLess(int(re.findall(r"(\d+) ms to abandon", job.output())[0]), 2900)

    def test_is_quick_on_the_world(self) -> None:
        self.is_quick_on("world")

    # journal/bugs/abandon-waits-on-a-communicator-of-a-later-era.md
    def test_is_quick_on_a_new_communicator(self) -> None:
        self.is_quick_on("duplicate")


if __name__ == "__main__":
    main()
