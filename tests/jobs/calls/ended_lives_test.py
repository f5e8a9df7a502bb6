"""What a death does to the messages, requests and batches that it overtakes, in each language."""
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import SOURCE, JobTest, known_issue, main, symptom, unsanitized

WITH_A_SPARE = "--grid", "1x4", "--spares", 1, "--checkpoints", "memory"


class LivesTest(JobTest):
    def assertPass(self, ranks: int, *command: object, flags: tuple[object, ...] = ("--grid", "1x3")) -> str:
        for path in self.folder.glob("ready-*"), self.folder.glob("heard"):
            for note in path:
                note.unlink()
        job = self.launch(*flags, "--", *command)
        self.assertIsNotNone(job.exit_code(), job.output())
        self.assertEqual(job.output().count("passed."), ranks, job.output())
        return str(job.output())

    def play(self, scene: str) -> None:
        for per_node in 1, 2:
            with self.subTest(per_node=per_node):
                self.assertPass(2 * per_node, self.program("ended_lives"), scene,
                                flags=("--grid", "1x3", "--ranks-per-node", per_node))


class AnEndedLife(LivesTest):
    def test_fails_a_send_that_begins_after_the_node_has_told_of_it(self) -> None:
        self.play("late_send")

    def test_fails_a_receive_that_had_its_message_once_the_node_has_told_of_it(self) -> None:
        self.play("taken_unheard")

    def test_fails_receives_that_are_waited_for_after_the_change(self) -> None:
        self.play("taken_after_a_change")

    def test_leaves_no_request_that_succeeds_or_holds_anything_up_after_the_restore(self) -> None:
        for per_node in 1, 2:
            output = self.assertPass(3 * per_node, self.program("ended_lives"), "taken_after_a_restore",
                                     flags=(*WITH_A_SPARE, "--ranks-per-node", per_node))
            self.assertNotRegex(output, "never checked|destroyed the")

    def test_sends_all_back_again_if_a_late_wait_is_answered_with_a_restore(self) -> None:
        output = self.assertPass(3, self.program("ended_lives"), "standing_receive", flags=WITH_A_SPARE)
        self.assertNotIn("never checked", output)

    @unsanitized
    def test_fails_many_open_sends_within_a_node_at_little_cost(self) -> None:
        self.assertPass(4, self.program("ended_lives"), "many_open_sends",
                        flags=("--grid", "1x3", "--ranks-per-node", 2))

    def test_leaves_each_rank_its_own_absent_blocks_in_a_shared_result(self) -> None:
        for scene in "absent_blocks_0", "absent_blocks_1":
            self.assertPass(4, self.program("ended_lives"), scene, flags=("--grid", "1x3", "--ranks-per-node", 2))

    def test_is_known_to_an_inner_call_while_an_operation_holds_back_the_word_of_it(self) -> None:
        self.assertPass(3, self.program("ended_lives"), "inner_members", flags=("--grid", "2x2"))

    @unsanitized
    def test_leaves_no_request_that_holds_up_a_timestep_in_python(self) -> None:
        self.built("python")
        self.assertPass(3, sys.executable, SOURCE / "tests/jobs/python/outlives_a_life.py", "request_in_a_cycle",
                        flags=WITH_A_SPARE)

    def test_lets_the_work_of_c_return_from_batches_with_a_receive_open(self) -> None:
        self.assertPass(3, self.program("returns_at_once_in_c"), flags=WITH_A_SPARE)


class FinishWithAMessageUnreceived(LivesTest):
    def test_is_refused(self) -> None:
        for flags in ("--grid", "1x3"), ("--grid", "1x1", "--ranks-per-node", 3), WITH_A_SPARE[:4]:
            self.assertPass(3, self.program("ended_lives"), "finish", flags=flags)

    def test_is_refused_only_for_what_was_sent_since_the_last_death(self) -> None:
        self.play("finish_after_a_death")

    # journal/bugs/finish-drops-a-message.md
    @known_issue(
        "wrong report",
        trigger="In a job without checkpoints, a message on a split is never received, and a rank outside that split "
                "dies after it was sent.",
        effect="`finish()` succeeds, where it would have been `refused`.",
        way_round="Receive every message.", cause="program")
    def test_is_refused_for_one_that_has_outlived_a_death(self) -> None:
        with symptom(r"\(finish\) succeeded"):
            self.assertPass(2, self.program("ended_lives"), "finish_forgets")


class ARankThatLeavesABatch(LivesTest):
    # journal/bugs/death-in-a-batch-shows-as-a-refusal.md
    @known_issue(
        "lost job or node",
        trigger="A rank dies of an exception inside a batch, while another of its threads waits in a call. Or a "
                "destructor or a `finally` makes a call on the way.",
        effect="The others get `refused` before they hear of the death, and `survive()` lets that out.",
        way_round="Catch the exception inside the batch, and end the process there by `_exit()`.")
    def test_and_dies_of_it_beside_a_listener_is_no_refusal(self) -> None:
        with symptom("the rank abandoned the batch"):
            self.assertPass(2, self.program("ended_lives"), "dies_beside_a_listener")

    def test_and_dies_of_it_is_no_refusal(self) -> None:
        self.assertPass(2, self.program("ended_lives"), "dies_in_a_batch")

    def test_and_goes_on_is_a_refusal(self) -> None:
        self.assertPass(3, self.program("ended_lives"), "goes_on_from_a_batch")

    def test_and_dies_of_it_is_no_refusal_in_c(self) -> None:
        self.assertPass(2, self.program("dies_in_a_batch_in_c"))

    @unsanitized
    def test_and_dies_of_it_is_no_refusal_in_python(self) -> None:
        self.built("python")
        self.assertPass(2, sys.executable, SOURCE / "tests/jobs/python/outlives_a_life.py", "dies_in_a_batch")


@unsanitized
class AnEndedLifeInFortran(FortranTest, LivesTest):
    def test_lets_its_requests_go_out_of_scope(self) -> None:
        self.assertPass(3, self.compile(PROGRAMS / "ended_lives.f90"), "returns_at_once", flags=WITH_A_SPARE)

    def test_lets_its_work_return_from_a_batch(self) -> None:
        self.assertPass(3, self.compile(PROGRAMS / "ended_lives.f90"), "returns_from_a_batch", flags=WITH_A_SPARE)

    def test_leaves_the_buffer_of_a_long_receive_as_it_was(self) -> None:
        self.assertPass(2, self.compile(PROGRAMS / "ended_lives.f90"), "keeps_its_room",
                        flags=("--grid", "1x3", "--bandwidth", "1Mbit/s", "--compress", "off"))

    def test_is_no_refusal_if_the_rank_dies_in_a_batch(self) -> None:
        self.assertPass(2, self.compile(PROGRAMS / "ended_lives.f90"), "dies_in_a_batch")


if __name__ == "__main__":
    main()
