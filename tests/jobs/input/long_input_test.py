"""Rank 0 never starts again on an input that differs from the one that it has read, however far in."""
from typing import Any

from harness import GRIDCAST, Process, main, wait_until
from standard_input_test import REFUSAL, InputTest

MIB = 1 << 20


def blanks(size: int, last: bytes = b"1") -> bytes:
    return b" " * (size - 1) + last


class ALongInput(InputTest):
    def resume(self, given: Any) -> Process:
        return self.spawn(GRIDCAST, "resume", *self.run_flags(), stdin=given)

    def run_flags(self) -> tuple[object, ...]:
        return ("--job-name", "sea", "--checkpoint-folder", "disk", "--attempts", 1, *self.grid, "--", *self.words)

    def run_once_with(self, given: Any) -> None:
        self.assertEnds(self.spawn(GRIDCAST, "create", *self.run_flags()))
        first = self.resume(given)
        self.must_go_on(first)
        wait_until(lambda: any(self.folder.glob("disk/reads-input-0-4-*")), "the mark")
        self.assert_go_on(first, sums={4})
        first.end()

    def assert_resumes_only_with(self, same: Any, *others: Any) -> None:
        for other in others:
            run = self.resume(other)
            self.assert_refused([run], "not the one that it has read before", {4})
            run.end()
        self.assert_go_on(self.resume(same), sums={4})

    def test_in_a_file_that_changes_at_its_end_is_refused_after_a_death(self) -> None:
        script = 'cksum; printf 2 | dd of=input bs=1 seek=20000000 conv=notrunc 2> /dev/null; ! mkdir died 2> /dev/null'
        job = self.launch("--grid", "1x1", "--restarts", 1, "--", "sh", "-c", script, stdin=self.file(blanks(20 * MIB)))
        self.assertIn(f"{REFUSAL}, since that file has been changed", self.assertEnds(job, 1))

    def test_in_a_file_is_compared_to_its_end_in_the_next_attempt(self) -> None:
        self.run_once_with(self.file(blanks(17 * MIB)))
        self.assert_resumes_only_with(self.pipe(blanks(17 * MIB)), self.file(blanks(17 * MIB, b"2")))

    def test_in_a_pipe_is_compared_to_its_end_in_the_next_attempt(self) -> None:
        self.run_once_with(self.pipe(blanks(MIB)))
        self.assert_resumes_only_with(self.pipe(blanks(MIB)), self.pipe(blanks(MIB, b"2")),
                                      self.pipe(blanks(MIB)[:-9]), self.pipe(blanks(MIB) + b" 5"),
                                      self.file(blanks(MIB, b"2")))

    def test_in_a_pipe_that_is_too_long_to_keep_is_compared_too(self) -> None:
        self.run_once_with(self.pipe(blanks(65 * MIB)))
        self.assert_resumes_only_with(self.pipe(blanks(65 * MIB)), self.pipe(blanks(65 * MIB, b"2")))


if __name__ == "__main__":
    main()
