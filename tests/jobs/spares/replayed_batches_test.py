"""Deaths at chosen moments of timesteps that are batches, on real processes. See programs/replayed.cpp.

A batch's calls 1 to 7 are shared results, of which all but the third are fences. 8 to 12 are blocks, the last of
them a fence. 13 to 17 are halos and short results, and 18 is the end.
"""
import replay_test
from harness import main
from replay_test import GRID, said


class ADeathInABatchIsReplayed(replay_test.ReplayTest):
    def test_before_its_first_call_and_after_a_fence_that_spares_have_heard(self) -> None:
        self.assertReplayed(self.play("batches", "4@4.1", "7@5.3"), {4: [3], 7: [3]})

    def test_when_survivors_have_used_its_halos_and_sums(self) -> None:
        self.assertReplayed(self.play("batches", "4@5.17"), {4: [3]})

    def test_of_the_root_when_survivors_wait_in_the_end(self) -> None:
        self.assertReplayed(self.play("batches", "0@4.18"), {0: [3]})

    def test_just_after_it(self) -> None:
        self.assertReplayed(self.play("batches", "4@5.0"), {4: [3]})

    def test_as_it_commits(self) -> None:
        program = self.program("replayed"), "batches"
        calm = str(self.assertEnds(self.launch(*GRID, *self.flags, "--", *program)))
        for point in "prepared", "committed":
            strike = f"GRIDCAST_STRIKE=kill:{point}:{said('committed', calm)[4][0] + 1}"
            wrapper = "sh", "-c", '[ $GRIDCAST_PROCESS = 5 ] && export $0; exec "$@"', strike
            rough = str(self.assertEnds(self.launch(*GRID, *self.flags, "--", *wrapper, *program)))
            self.assertEqual(said("result", rough), said("result", calm), rough)
            self.assertEqual(len(said("from", rough)[4]), 2, rough)
            self.assertNotIn("go back", rough)

    def test_with_several_ranks_a_node(self) -> None:
        output = self.play("batches", "1@4.16", flags=("--ranks-per-node", 3))
        self.assertReplayed(output, {0: [3], 1: [3], 2: [3]})

    def test_for_survivors_that_have_threads_and_only_poll(self) -> None:
        self.assertReplayed(self.play("batches", "threads", "polls", "4@4.17"), {4: [3]})

    def test_and_so_is_that_of_its_newcomer_while_survivors_redo_their_calls(self) -> None:
        self.assertReplayed(self.play("batches", "4@4.17", "+4@4.15"), {4: [3, 3]})

    def test_and_so_is_the_next_though_a_call_was_redone_by_another_algorithm(self) -> None:
        self.assertReplayed(self.play("batches", "middling_broadcast", "4@3.19", "0@5.1"), {4: [3], 0: [3]})


class AllGoBackFromABatch(replay_test.ReplayTest):
    def test_if_a_newcomers_halo_differs_before_a_fence(self) -> None:
        output = self.play("batches", "differs_at_3.13", "4@4.3")
        self.assertWentBack(output, 3, r"rank 4 differs in collective \d+ \(batch\)")

    def test_if_a_newcomers_halo_differs_from_that_which_survivors_have_used(self) -> None:
        output = self.play("batches", "differs_at_4.13", "4@4.17")
        self.assertWentBack(output, 3, "a newcomer differs in call 12 of the open batch")

    def test_if_the_newcomer_abandons_the_open_one(self) -> None:
        self.assertWentBack(self.play("batches", "abandons", "4@3.17"), 3, "once it had begun again")

    def test_if_the_newcomer_drops_one_that_has_succeeded(self) -> None:
        self.assertWentBack(self.play("batches", "drops", "4@4.3"), 3, "a batch was abandoned")


if __name__ == "__main__":
    main()
