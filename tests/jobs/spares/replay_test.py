"""Deaths at chosen moments of replayable timesteps, on real processes. See programs/replayed.cpp."""
import contextlib
import os
import re
import signal
from collections import defaultdict

from harness import GRIDCAST, JobTest, Process, main

GRID = "--grid", "3x4", "--spares", "column", "--save-every", 3


def said(word: str, output: str) -> dict[int, list[int]]:
    """By rank, in the order said."""
    numbers = defaultdict(list)
    for rank, number in re.findall(rf"\brank (\d+) {word} (\d+)\.$", output, re.MULTILINE):
        numbers[int(rank)].append(int(number))
    return numbers


class ReplayTest(JobTest):
    flags: tuple[object, ...] = ("--checkpoints", "memory")

    def start(self, *words: object) -> Process:
        if "--job-name" not in words:
            return self.launch(*words)
        self.assertEnds(self.spawn(GRIDCAST, "create", *words))
        return self.spawn(GRIDCAST, "resume", *words)

    @staticmethod
    def wake_once_taken_over(job: Process) -> None:
        job.must_say(" stops ")
        with contextlib.suppress(ProcessLookupError), contextlib.ExitStack() as stack:
            stopped = os.pidfd_open(said("stops", job.output()).popitem()[1][0])
            stack.callback(os.close, stopped)
            job.must_say("takes over")
            signal.pidfd_send_signal(stopped, signal.SIGCONT)

    def play(self, *words: str, flags: tuple[object, ...] = ()) -> str:
        """The output of a run that has ended with the bits of an undisturbed one."""
        habits = [word for word in words if "@" not in word]
        outputs = []
        for run, arguments in enumerate((habits, words)):
            own = [str(flag).replace("RUN", f"run-{self.spawned}-{run}") for flag in (*self.flags, *flags)]
            job = self.start(*GRID, *own, "--", self.program("replayed"), *arguments)
            if any(word.endswith("?") for word in arguments):
                self.wake_once_taken_over(job)
            outputs.append(str(self.assertEnds(job)))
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

    def assertReplayedAndPerhapsHome(self, output: str, rank: int, step: int) -> None:
        """For a node that is restarted, and so may get its rank back before the end."""
        self.assertReplayed(output, {rank: [step, *said("from", output)[rank][2:3]]})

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

    def test_in_a_save_which_is_then_made_again(self) -> None:
        output = self.play("4@6.0!", "5@7.1")
        self.assertReplayed(output, {4: [3], 5: [6]})
        self.assertEqual(said("saved", output)[0], [0, 3, 6])

    def test_of_a_gathers_root_from_a_save_that_kept_its_blocks_within_the_bound(self) -> None:
        """It is sent 480 kB in a timestep, and a newcomer may fetch 1.1 MB."""
        output = self.play("long_gather", "0@5.3", flags=("--record-size", "6600kB"))
        self.assertReplayed(output, {0: [4]})

    def test_in_a_program_with_threads_whose_root_alone_nears_the_bound(self) -> None:
        output = self.play("threads", "long_gather", "0@5.11", flags=("--record-size", "6600kB"))
        self.assertReplayed(output, {0: [4]})

    def test_in_a_program_with_threads_whose_roots_record_holds_one_timestep(self) -> None:
        output = self.play("threads", "long_gather", "0@4.11", "+0@5.11", flags=("--record-size", "3600kB"))
        self.assertReplayed(output, {0: [4, 5]})

    def test_in_a_program_with_threads_whose_newcomer_has_replayed_until_the_roots_record_was_full(self) -> None:
        output = self.play("threads", "long_gather", "4@5.3", "0@6.11", flags=("--record-size", "6600kB"))
        self.assertReplayed(output, {4: [4], 0: [6]})

    def test_that_is_silent_and_whose_node_wakes_again(self) -> None:
        self.assertReplayedAndPerhapsHome(self.play("4@4.3?"), 4, 3)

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

    def test_and_its_newcomer_then_sends_a_message_to_ranks_that_have_restored(self) -> None:
        output = self.play("undeclared", "message_at_7", "1@5.3", "4@7.2")
        self.assertEqual((said("from", output)[8], said("from", output)[4]), ([0, 3], [0, 3, 6]), output)

    def test_of_the_sender_or_the_receiver_of_messages_before_the_save_and_after_the_next(self) -> None:
        for rank in 4, 5:
            self.assertReplayed(self.play("message_at_2", "message_at_6", f"{rank}@4.3"), {rank: [3]})

    def test_and_its_newcomer_then_reopens_a_communicator_that_was_used_before_the_save(self) -> None:
        self.assertReplayed(self.play("columns_at_1_and_7", "4@4.3"), {4: [3]})
        output = self.play("columns_at_1_and_7", "undeclared", "1@5.3", "4@6.2")
        self.assertEqual((said("from", output)[8], said("from", output)[4]), ([0, 3], [0, 3, 6]), output)

    def test_on_a_mesh_whose_edges_have_no_neighbours(self) -> None:
        self.assertReplayed(self.play("6@4.11", flags=("--wrap", "off")), {6: [3]})

    def test_with_checkpoints_on_disk(self) -> None:
        self.flags = "--checkpoints", "disk", "--checkpoint-folder", "RUN", "--disk-interval", "0s"
        self.assertReplayed(self.play("0@4.3", "4@7.1"), {0: [3], 4: [6]})

    def test_in_a_named_run_and_in_a_save_to_disk(self) -> None:
        self.flags = "--job-name", "RUN", "--checkpoint-folder", "RUN", "--disk-interval", "0s"
        self.assertReplayedAndPerhapsHome(self.play("0@6.0!"), 0, 3)


class ALongSumOfSeveralRanksANode(ReplayTest):
    """Its digests are made as its inputs move, and a newcomer's before it calls. It is call 8."""
    flags = *ReplayTest.flags, "--ranks-per-node", 2

    def test_is_replayed(self) -> None:
        self.assertReplayed(self.play("long_sum", "9@4.10"), {8: [3], 9: [3]})

    def test_is_replayed_by_the_digests_that_a_new_keeper_got_from_their_own_ranks(self) -> None:
        """Rank 16 keeps rank 8."""
        output = self.play("long_sum", "only_with_the_root", "16@4.9", "8@5.3")
        self.assertReplayed(output, {rank: [3] for rank in (8, 9, 16, 17)})

    def test_is_not_replayed_with_another_input(self) -> None:
        output = self.play("long_sum", "differs_at_4.8", "2@4.10")
        self.assertWentBack(output, 3, "rank [23] differs in collective .* \\(allreduce\\)")


class AMoveIsReplayed(ReplayTest):
    def test_while_copies_are_still_to_be_sent_to_the_other_machines_disk(self) -> None:
        """The first machine has most ranks, so the second's write their copies, in steps of later saves."""
        (self.folder / "hold").touch()
        flags = ("--grid", "4x3", "--spares", "row", "--save-every", 1, "--checkpoints", "disk",
                 "--checkpoint-folder", "saved", "--", self.program("replayed"), "hold7@1.0")
        machines = [self.launch(*self.cluster(it, 2), "--state", f"state-{it}", *flags) for it in range(2)]
        machines[1].must_say("rank 7 holds")
        self.assertEnds(self.spawn(GRIDCAST, "retire", 7, "state-1"))
        (self.folder / "hold").unlink()
        self.assertReplayed("".join(str(self.assertEnds(it)) for it in machines), {7: [1]})

    def test_so_it_does_not_begin_in_the_save_that_ends_the_run(self) -> None:
        (self.folder / "hold").touch()
        job = self.launch(*GRID, *self.flags, "--state", "state", "--", self.program("replayed"), "hold4@8.0")
        job.must_say("rank 4 holds")
        self.assertEnds(self.spawn(GRIDCAST, "retire", 5, "state"))
        (self.folder / "hold").unlink()
        output = str(self.assertEnds(job))
        self.assertEqual(len(said("result", output)), 9, output)
        self.assertReplayed(output, {})


class AllGoBack(ReplayTest):
    def test_if_the_newcomers_input_differs(self) -> None:
        output = self.play("differs", "4@4.3")
        self.assertWentBack(output, 3, "rank 4 differs in collective .* \\(allreduce\\)")
        self.assertEqual(said("failed in", output)[4], said("failed in", output)[8], output)

    def test_if_the_newcomer_changes_its_state(self) -> None:
        self.assertWentBack(self.play("changes_state", "4@4.3"), 3, "its state has changed since restore")

    def test_if_the_newcomer_calls_before_its_first_timestep(self) -> None:
        self.assertWentBack(self.play("barrier_first", "4@4.3"), 3, "the dead rank called begin_timestep")

    def test_if_one_rank_has_not_declared_a_timestep_since_the_save(self) -> None:
        self.assertWentBack(self.play("undeclared", "4@5.3"), 3, "not declared")

    def test_if_a_batch_has_called_on_a_row_or_a_split_was_made(self) -> None:
        self.assertWentBack(self.play("batch_on_a_row", "4@4.3"), 3, "another communicator")
        self.assertWentBack(self.play("rows", "4@4.3"), 3, "split")

    def test_if_two_ranks_die_that_have_traded_blocks(self) -> None:
        self.assertWentBack(self.play("4@4.3", "5@4.3"), 3, "which had sent it blocks")

    def test_if_one_timestep_passes_the_bound_on_records(self) -> None:
        self.assertWentBack(self.play("4@4.3", flags=("--record-size", "100kB")), 3, "record-size")

    def test_if_a_rank_is_sent_more_in_one_timestep_than_its_newcomer_may_fetch(self) -> None:
        self.assertWentBack(self.play("long_gather", "0@4.3", flags=("--record-size", "2400kB")), 3, "record-size")

    def test_if_a_message_was_sent_since_the_save(self) -> None:
        self.assertWentBack(self.play("message_at_3", "4@4.3"), 3, "a message")

    def test_and_the_next_death_is_replayed_again(self) -> None:
        output = self.play("undeclared", "4@5.3", "1@7.2")
        self.assertEqual((said("from", output)[8], said("from", output)[1]), ([0, 3], [0, 3, 6]), output)


if __name__ == "__main__":
    main()
