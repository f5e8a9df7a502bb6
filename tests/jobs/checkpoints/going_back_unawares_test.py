"""A restore that goes back, after a failure that the program has not seen."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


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
    def test_past_a_request_to_save_hides_no_death(self) -> None:
        self.tells_python("hurries")

    def test_past_a_dropped_batch_hides_no_death(self) -> None:
        self.tells_of_a_death(self.program("goes_back_past_a_batch"))


if __name__ == "__main__":
    main()
