"""Deaths at chosen moments of replayable timesteps, on real processes. See programs/replayed.cpp."""
import re
from collections import defaultdict

from harness import JobTest, main

GRID = "--grid", "3x4", "--spares", "column", "--save-every", 3


def said(word: str, output: str) -> dict[int, list[int]]:
    """By rank, in the order said."""
    numbers = defaultdict(list)
    for rank, number in re.findall(rf"\brank (\d+) {word} (\d+)\.$", output, re.MULTILINE):
        numbers[int(rank)].append(int(number))
    return numbers


class ReplayTest(JobTest):
    flags: tuple[object, ...] = ("--checkpoints", "memory")

    def command(self) -> list[object]:
        return [self.program("replayed")]

    def play(self, *words: str, flags: tuple[object, ...] = ()) -> str:
        """The output of a run that has ended with the bits of an undisturbed one."""
        habits = [word for word in words if "@" not in word]
        outputs = []
        for run, arguments in enumerate((habits, words)):
            own = [str(flag).replace("RUN", f"run-{self.spawned}-{run}") for flag in (*self.flags, *flags)]
            outputs.append(str(self.assertEnds(self.launch(*GRID, *own, "--", *self.command(), *arguments))))
        wanted, output = outputs
        self.assertEqual(len(said("result", wanted)), len(said("from", wanted)), wanted)
        self.assertEqual({rank: results[-1:] for rank, results in said("result", output).items()},
                         said("result", wanted), output)
        self.assertEqual(len({counts[-1] for counts in said("successes", output).values()}), 1, output)
        self.assertNotIn("out of step", output)
        for word in words:
            if "@" in word:
                (self.folder / word).unlink()  # That rank has died there.
        return output

    def assertReplayed(self, output: str, newcomers: dict[int, list[int]]) -> None:
        """Only these ranks have begun anew, from those timesteps."""
        starts = said("from", output)
        self.assertEqual(starts, {rank: [0, *newcomers.get(rank, [])] for rank in starts}, output)
        self.assertNotIn("go back", output)

    def assertWentBack(self, output: str, step: int, cause: str) -> None:
        self.assertEqual(said("from", output)[8], [0, step], output)
        self.assertRegex(output, f"all ranks go back to the checkpoint, since .*{cause}")


class ADeathIsReplayed(ReplayTest):
    def test_late_in_the_third_timestep_after_a_save(self) -> None:
        self.assertReplayed(self.play("4@5.11"), {4: [3]})

    def test_of_the_root(self) -> None:
        self.assertReplayed(self.play("0@4.9"), {0: [3]})

    def test_just_after_a_save_and_just_before_one(self) -> None:
        self.assertReplayed(self.play("4@3.1", "7@6.0"), {4: [3], 7: [3]})

    def test_before_the_save_that_ends_the_run(self) -> None:
        self.assertReplayed(self.play("5@8.0"), {5: [6]})

    def test_with_several_ranks_a_node(self) -> None:
        output = self.play("1@4.10", flags=("--ranks-per-node", 3))
        self.assertReplayed(output, {0: [3], 1: [3], 2: [3]})

    def test_for_survivors_that_only_poll(self) -> None:
        self.assertReplayed(self.play("polls", "4@4.2"), {4: [3]})

    def test_in_a_program_with_threads(self) -> None:
        self.assertReplayed(self.play("threads", "4@4.2", "7@6.0"), {4: [3], 7: [3]})

    def test_twice_from_one_save_though_the_second_needs_the_first_newcomers_blocks(self) -> None:
        self.assertReplayed(self.play("0@4.2", "1@5.5"), {0: [3], 1: [3]})

    def test_when_the_newcomer_dies_in_its_replay(self) -> None:
        self.assertReplayed(self.play("4@5.3", "+4@4.8"), {4: [3, 3]})

    def test_of_two_ranks_at_once(self) -> None:
        self.assertReplayed(self.play("only_with_the_root", "4@4.3", "5@4.3"), {4: [3], 5: [3]})

    def test_with_checkpoints_on_disk(self) -> None:
        self.flags = "--checkpoints", "disk", "--checkpoint-folder", "RUN", "--disk-interval", "0s"
        self.assertReplayed(self.play("0@4.3", "4@7.1"), {0: [3], 4: [6]})


class AllGoBack(ReplayTest):
    def test_if_the_newcomers_input_differs(self) -> None:
        self.assertWentBack(self.play("differs", "4@4.3"), 3, "rank 4 differs in collective .* \\(allreduce\\)")

    def test_if_the_newcomer_changes_its_state(self) -> None:
        self.assertWentBack(self.play("changes_state", "4@4.3"), 3, "its state has changed since restore")

    def test_if_the_newcomer_calls_before_its_first_timestep(self) -> None:
        self.assertWentBack(self.play("barrier_first", "4@4.3"), 3, "the dead rank called begin_timestep")

    def test_if_one_rank_has_not_declared_a_timestep_since_the_save(self) -> None:
        self.assertWentBack(self.play("undeclared", "4@5.3"), 3, "not declared")

    def test_if_a_batch_or_a_split_was_made(self) -> None:
        self.assertWentBack(self.play("batch", "4@4.3"), 3, "batch")
        self.assertWentBack(self.play("rows", "4@4.3"), 3, "split")

    def test_if_two_ranks_die_that_have_traded_blocks(self) -> None:
        self.assertWentBack(self.play("4@4.3", "5@4.3"), 3, "which had sent it blocks")

    def test_if_one_timestep_passes_the_bound_on_records(self) -> None:
        self.assertWentBack(self.play("4@4.3", flags=("--record-size", "100kB")), 3, "record-size")

    def test_and_the_next_death_is_replayed_again(self) -> None:
        output = self.play("undeclared", "4@5.3", "1@7.2")
        self.assertEqual((said("from", output)[8], said("from", output)[1]), ([0, 3], [0, 3, 6]), output)


if __name__ == "__main__":
    main()
