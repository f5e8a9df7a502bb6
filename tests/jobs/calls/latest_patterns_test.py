"""A communicator remembers only its latest 32 names of patterns."""
from harness import JobTest, main


class LatestPatterns(JobTest):
    def the_oldest_name_is_free(self, *arguments: str) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("patterns_used_in_a_batch"), *arguments)
        job.must_say("at last")
        self.assertIn("succeeded on 2 ranks", job.output())

    def test_a_use_outside_a_batch_counts(self) -> None:
        self.the_oldest_name_is_free()

    def test_a_use_inside_a_batch_counts(self) -> None:
        self.the_oldest_name_is_free("batch")


if __name__ == "__main__":
    main()
