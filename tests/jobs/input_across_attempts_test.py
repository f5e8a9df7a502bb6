"""Rank 0 of a named run gets the input that it has read before, or an error, even if no launcher outlives a fault."""

import signal
from subprocess import DEVNULL

from harness import Process, known_issue, main, wait_until
from standard_input_test import REFUSAL, THOUSAND, InputTest

unmarked_disk = known_issue(
    "wrong result",
    trigger="Only the first host has standard input. After a power cut, rank 0 starts on a standby.",
    effect="Its input is empty, and the run goes on from its checkpoint.",
    way_round="Give every machine the same input.",
)
forgotten_input = known_issue(
    "wrong result",
    trigger="After a power cut, rank 0's machine has another standard input, or the first host has none.",
    effect="The named run goes on from its checkpoint with that.",
    way_round="Keep what rank 0 has read in its state.",
)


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
    @unmarked_disk
    def test_is_missed_on_a_standby(self) -> None:
        self.flags = self.standby()
        self.cut_power(self.begin(self.file(), DEVNULL, DEVNULL, DEVNULL))
        self.assert_whole_or_refused(*(self.on(machine, "resume") for machine in (1, 2, 3)), total=1003)

    @forgotten_input
    def test_is_missed_on_the_first_host(self) -> None:
        self.cut_power(self.begin(self.file(), self.file(), self.file()))
        others = [self.on(machine, "resume", stdin=self.file()) for machine in (1, 2)]
        self.assert_whole_or_refused(self.on(0, "resume"), *others, total=1003)

    @forgotten_input
    def test_is_told_from_a_standbys_part_of_it(self) -> None:
        self.flags = self.standby()
        self.cut_power(self.begin(self.file(), self.file(), self.file(), self.file(THOUSAND[:-11])))
        others = [self.on(machine, "resume", stdin=self.file()) for machine in (1, 2)]
        self.assert_whole_or_refused(self.on(3, "resume", stdin=self.file(THOUSAND[:-11])), *others, total=1003)

    @known_issue("wrong result",
                 trigger="Rank 0 reads standard input before `join()`, and an attempt begins with it on a spare.",
                 effect="If no launcher has seen the last attempt, it goes on with an empty input.",
                 way_round="Read it after `join()`.")
    def test_is_missed_on_a_spare_that_has_read_before_it_joined(self) -> None:
        self.grid, self.words = ("--grid", "3x3", "--spares", "column"), ("./model", "early")
        self.cut_power(self.begin(self.file(), self.file(), self.file()))
        self.assert_whole_or_refused(*(self.on(machine, "resume", stdin=self.file()) for machine in (1, 2)), total=1006)


class AnInputFileThatHasGrown(WholeInputTest):
    @known_issue("wrong result",
                 trigger="Lines are added to the file that is rank 0's standard input, and the rank is restarted.",
                 effect="It reads them too, so one job has two inputs.",
                 way_round="Give each job a file of its own.")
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
