"""A request to save gives a part the type and the shape that a blocking save gives it."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized

RESHAPED = "10x10", "4x25", "4x25"
TRANSPOSED = "bytes", "4x25", "25x4"
AS_BYTES = "10x10", "bytes", "integers"


@unsanitized
class APartThatChangesItsForm(JobTest):
    def ends_as(self, last: str, *words: str) -> None:
        self.built("python")
        job = self.launch("--grid", "1x2", "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/saves_other_forms.py", *words)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(re.findall(r"\[0\] it is (\w+)", job.output()), ["saved", last], job.output())

    def test_has_the_new_one_after_a_blocking_save(self) -> None:
        self.ends_as("restored", *RESHAPED, "blocking")
        self.ends_as("refused", *TRANSPOSED, "blocking")
        self.ends_as("restored", *AS_BYTES, "blocking")
        self.ends_as("refused", "bytes", "record", "swapped", "blocking")

    def test_may_be_saved_by_a_request(self) -> None:
        self.ends_as("restored", *RESHAPED, "request")

    def test_fits_any_type_once_a_request_has_saved_it_as_bytes(self) -> None:
        self.ends_as("restored", *AS_BYTES, "request")

    def test_is_not_transposed_once_a_request_has_saved_its_shape(self) -> None:
        self.ends_as("refused", *TRANSPOSED, "request")

    # journal/bugs/request-to-save-goes-by-the-last-form.md
    def test_keeps_its_fields_where_the_last_checkpoint_left_no_room_for_them(self) -> None:
        self.ends_as("refused", "bytes", "record", "swapped", "request")
        self.ends_as("restored", "bytes", "record", "record", "request")


if __name__ == "__main__":
    main()
