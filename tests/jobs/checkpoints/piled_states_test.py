"""No rank needs more memory for checkpoints than docs/checkpoints.md says, however uneven the machines are."""

import re
from pathlib import Path

from harness import known_issue, main, symptom, unsanitized
from troubled_run import TroubledRun

STATE = 12 << 20
ALL_ELSE = 36 << 20  # The program, the library and its packets.


class AMachineWithOneRank(TroubledRun):
    def assert_five_states_suffice(self, rank: int) -> None:
        status = Path(f"/proc/{self.process_of(rank)}/status").read_text()
        peak = int(re.findall(r"VmHWM:\s+(\d+) kB", status)[0]) << 10
        self.assertLessEqual(peak, 5 * STATE + ALL_ELSE, f"that is {peak / STATE:.1f} times its state")

    @unsanitized
    def test_does_not_keep_all_the_copies_of_a_full_one_in_that_rank(self) -> None:
        self.plan(2, "--spares", 4, columns=5)
        self.steer("bytes", STATE)
        self.under_way()
        self.assert_five_states_suffice(5)

    # journal/bugs/states-pile-up-on-one-rank.md
    @unsanitized
    @known_issue(
        "memory",
        trigger="A job has checkpoints on disk and `--racks`, and one machine or rack has most of its ranks.",
        effect="The other ranks keep all those copies, and need two more states for each further one.",
        way_round="Give each machine and rack as many spares as the others.",
    )
    def test_does_not_keep_them_all_in_another_rack_either(self) -> None:
        self.plan(2, "--spares", 4, "--racks", "1x5", columns=5)
        self.steer("bytes", STATE)
        self.under_way()
        with symptom(r"that is \d+\.\d times its state"):
            self.assert_five_states_suffice(5)

    def test_has_all_the_copies_of_a_full_one_on_its_disk(self) -> None:
        self.plan(2, "--spares", 4, columns=5)
        self.under_way()
        self.stop_saving()
        self.assertEqual([self.keepers(rank) for rank in range(6)], [{0, 1}] * 6)
        confirmed = self.cut_power()
        for part in self.disk(0).glob("checkpoint-*/rank-*"):
            part.unlink()
        self.start_all()
        self.must_go_on()
        self.assertEqual(self.last("restored"), confirmed)

    @unsanitized
    def test_does_not_read_all_that_its_spares_wrote_at_once(self) -> None:
        self.plan(3, "--spares", 4, columns=5)
        self.steer("bytes", STATE)
        self.under_way()
        self.retire(0, 1, 5, 6)
        self.cut_power()
        self.steer("no-saves")
        self.start_all()
        self.assert_five_states_suffice(10)


if __name__ == "__main__":
    main()
