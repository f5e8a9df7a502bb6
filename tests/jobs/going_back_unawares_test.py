"""A restore that goes back, after a failure that the program has not seen."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, known_issue, main, unsanitized

# journal/bugs/unseen-failure-hides-a-death-from-a-restore.md
hides_a_death = known_issue(
    "wrong result",
    trigger="A death fails a `start_save()` or a dropped batch unseen, and `restore()` is called to go back.",
    effect="Nobody is told, so the newcomer goes on from another place, and wrong sums can succeed.",
    way_round="Wait for the request, or end the batch, before going back.")


class GoingBackUnawares(JobTest):
    def tells_of_a_death(self, *command: object) -> None:
        job = self.launch("--grid", "2x3", "--spares", 2, "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--", *command)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(list(map(float, re.findall(r", sum (\S+)", job.output()))), 4 * [2], job.output())

    def tells_python(self, behaviour: str) -> None:
        self.built("python")
        self.tells_of_a_death(sys.executable, SOURCE / "tests/jobs/python/goes_back_past_a_request.py", behaviour)

    @unsanitized
    def test_is_avoided_by_waiting_for_the_request(self) -> None:
        self.tells_python("waits")

    @unsanitized
    @hides_a_death
    def test_past_a_request_to_save_hides_no_death(self) -> None:
        self.tells_python("hurries")

    @hides_a_death
    def test_past_a_dropped_batch_hides_no_death(self) -> None:
        self.tells_of_a_death(self.program("goes_back_past_a_batch"))


if __name__ == "__main__":
    main()
