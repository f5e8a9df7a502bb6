"""A few pairs of faults, which between them have every kind and layout. tools/fault-pairs plays all."""
from fault_pairs import FaultPair
from harness import JobTest, main, unsanitized

TOO_FEW_DISKS = r"refused.*only \d of the run's \d disks"


@unsanitized
class APairOfFaults(JobTest):
    def play(self, case: str) -> None:
        pair = FaultPair(self, case, seed=0, unless=TOO_FEW_DISKS)
        self.addCleanup(lambda: print("\n".join(pair.story)))
        pair.play()

    def test_a_full_disk_and_then_another_machines_new_one(self) -> None:
        self.play("three-even/brief/full_disk@0/new_disk@1")

    def test_a_cut_and_then_a_power_cut(self) -> None:
        self.play("five-even/lasting/cut@0/power_cut")

    def test_a_reboot_of_the_spares_and_then_a_new_disk(self) -> None:
        self.play("five/lasting/reboot@4/new_disk@0")

    def test_a_power_cut_and_then_a_new_disk_beside_a_machine_of_spares(self) -> None:
        self.play("three/lasting/power_cut/new_disk@0")


if __name__ == "__main__":
    main()
