"""What the library keeps from one call is never used for another that is nearly the same."""
from harness import JobTest, main

CALLS = 500  # On each of the world, its rows, and pairs of ranks.


class SimilarCalls(JobTest):
    def play(self, seed: int, ranks: int, *flags: object) -> None:
        job = self.launch(*flags, "--", self.program("similar_calls"), seed, CALLS)
        self.assertEqual(self.assertEnds(job).count(f"checked {3 * CALLS} calls"), ranks)

    def test_are_exact_on_two_nodes(self) -> None:
        self.play(1, 2, "--grid", "1x2")

    def test_are_exact_on_a_torus(self) -> None:
        self.play(2, 6, "--grid", "2x3")

    def test_are_exact_with_two_ranks_a_node(self) -> None:
        self.play(3, 8, "--grid", "2x2", "--ranks-per-node", 2)

    def test_are_exact_on_real_links(self) -> None:
        self.play(4, 4, "--grid", "2x2", "--emulate=false")


if __name__ == "__main__":
    main()
