"""Rank 0 of a named run gets the input that it has read before, or an error, even if no launcher outlives a fault."""

import signal
from subprocess import DEVNULL

from harness import Process, main, wait_until
from standard_input_test import REFUSAL, THOUSAND, InputTest


class WholeInputTest(InputTest):
    def all_sums(self) -> set[int]:
        return {total for it in self.all_spawned for total in self.sums(it)}

    def begin(self, *inputs: object) -> list[Process]:
        self.on(0, "create").must_say("is recorded")
        launchers = [self.on(machine, "resume", stdin=given) for machine, given in enumerate(inputs)]
        self.must_go_on(launchers[0])
        wait_until(lambda: all(any(self.folder.glob(f"disk-{at}/reads-input*")) for at in range(3)), "the marks")
        return launchers

    @staticmethod
    def cut_power(launchers: list[Process]) -> None:
        for launcher in launchers:
            launcher.signal(signal.SIGSTOP)
        for launcher in launchers:
            launcher.end()

    def assert_whole_or_refused(self, *launchers: Process, total: int) -> None:
        wait_until(lambda: any(REFUSAL in it.output() or self.sums(it) for it in launchers), "a sum or a refusal")
        self.assertEqual(self.all_sums(), {total})


class InputAfterAPowerCut(WholeInputTest):
    def test_is_missed_on_a_standby(self) -> None:
        self.flags = self.standby()
        self.cut_power(self.begin(self.file(), DEVNULL, DEVNULL, DEVNULL))
        self.assert_whole_or_refused(*(self.on(machine, "resume") for machine in (1, 2, 3)), total=1003)

    def test_is_missed_on_the_first_host(self) -> None:
        self.cut_power(self.begin(self.file(), self.file(), self.file()))
        others = [self.on(machine, "resume", stdin=self.file()) for machine in (1, 2)]
        self.assert_whole_or_refused(self.on(0, "resume"), *others, total=1003)

    def test_is_told_from_a_standbys_part_of_it(self) -> None:
        self.flags = self.standby()
        self.cut_power(self.begin(self.file(), self.file(), self.file(), self.file(THOUSAND[:-11])))
        others = [self.on(machine, "resume", stdin=self.file()) for machine in (1, 2)]
        self.assert_whole_or_refused(self.on(3, "resume", stdin=self.file(THOUSAND[:-11])), *others, total=1003)

    def test_is_whole_on_a_spare_that_has_read_before_it_joined(self) -> None:
        self.grid, self.words = ("--grid", "3x3", "--spares", "column"), ("./model", "early")
        self.cut_power(self.begin(self.file(), self.file(), self.file()))
        others = [self.on(machine, "resume", stdin=self.file()) for machine in (1, 2)]
        self.assert_go_on(*others, sums={1006})

    def test_is_told_from_a_pipe_that_goes_on(self) -> None:
        self.cut_power(self.begin(self.pipe(b"10\n"), DEVNULL, DEVNULL))
        others = [self.on(machine, "resume") for machine in (1, 2)]
        self.assert_whole_or_refused(self.on(0, "resume", stdin=self.pipe(b"10\n500\n")), *others, total=13)

    def test_is_missed_by_a_mark_in_its_first_form(self) -> None:
        self.cut_power(self.begin(self.file(), DEVNULL, DEVNULL))
        for mark in list(self.folder.glob("disk-*/reads-input*")):
            mark.rename(mark.with_name("reads-input"))
        first, *others = [self.on(machine, "resume") for machine in range(3)]
        self.assert_whole_or_refused(first, *others, total=1003)
        first.end()
        self.assert_go_on(self.on(0, "resume", stdin=self.file()), sums={1003})

    def test_may_be_another_once_the_run_is_created_again(self) -> None:
        self.cut_power(self.begin(self.file(), DEVNULL, DEVNULL))
        self.assertEnds(self.on(1, "create", "--from-checkpoint"))
        others = [self.on(machine, "resume") for machine in (1, 2)]
        self.assert_go_on(self.on(0, "resume", stdin=self.file(b"7\n")), *others, sums={1003, 10})


class AnInputFileThatHasGrown(WholeInputTest):
    def test_is_not_given_to_a_restarted_rank(self) -> None:
        first = self.begin(self.file(), DEVNULL, DEVNULL)[0]
        with open(self.folder / "input", "a") as file:
            file.write("500\n")
        self.kill(0, first)

        def has_summed_again() -> bool:
            return len(self.lives(0, first)) > 1 and "the sum is" in first.output().rpartition("is process")[2]

        wait_until(lambda: REFUSAL in first.output() or has_summed_again(), "a sum or a refusal")
        self.assertEqual(self.all_sums(), {1003})


if __name__ == "__main__":
    main()
