"""One death that fails many open calls must cost no other node."""
from harness import JobTest, main


class ManyFailures(JobTest):
    def survivors_go_on(self, *flags: str) -> None:
        job = self.launch("--grid", "2x3", "--spares", 2, "--checkpoints", "memory", *flags,
                          "--", self.program("many_calls_fail_at_once"), 16000)
        job.must_say("ranks replaced")
        self.assertIn("ranks replaced: 1", job.output())

    def test_a_traced_node_stays_in_the_job(self) -> None:
        self.survivors_go_on("--trace")


if __name__ == "__main__":
    main()
