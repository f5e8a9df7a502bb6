"""What a rank holds for its checkpoints. See programs/saves_a_long_state.cpp."""
import re

from harness import JobTest, main, unsanitized


class ALongState(JobTest):
    @unsanitized
    def test_is_saved_with_only_a_piece_of_it_in_the_draft(self) -> None:
        job = self.launch("--grid", "2x2", "--bandwidth", "10Gbit/s", "--checkpoints", "memory", "--",
                          self.program("saves_a_long_state"))
        states = list(map(float, re.findall(r"states (\S+)", self.assertEnds(job))))
        self.assertEqual(len(states), 4)
        self.assertLess(max(states), 4.9)


if __name__ == "__main__":
    main()
