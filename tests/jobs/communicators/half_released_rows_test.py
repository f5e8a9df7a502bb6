"""After a restore, "reopen, or else split" decides alike on all ranks, wherever the death found them."""

from harness import JobTest, main


class RowsThatOnlySomeHaveLetGo(JobTest):
    def outlive_a_death(self, habit: str) -> None:
        program = self.program("half_released_rows")
        job = self.launch("--grid", "2x3", "--spares", 1, "--checkpoints", "memory", "--", program, habit)
        job.must_say("ends the phase")
        self.assertIn("none ends the phase", job.output())

    def test_are_split_again_if_the_rest_drop_theirs(self) -> None:
        self.outlive_a_death("drops")

    # journal/bugs/a-split-stands-though-some-have-given-it-up.md
    def test_are_alike_for_all_if_the_rest_keep_theirs(self) -> None:
        self.outlive_a_death("keeps")


if __name__ == "__main__":
    main()
