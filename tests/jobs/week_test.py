"""One short week. tools/bad-weeks plays whole ones, and times them."""
from harness import JobTest, main, unsanitized
from machine_room import MachineRoom
from week import Week


class AShortWeek(JobTest):
    @unsanitized
    def test_the_ocean_keeps_its_bits_through_a_dead_machine_and_a_power_cut_that_loses_a_disk(self) -> None:
        week = Week(self, 1, ["dead_machine", "lost_disk"], steps_for_a_fault=600)
        self.assertEqual(week.faults[0], "dead_machine")  # So the standby's disk is needed.
        self.addCleanup(lambda: print("\n".join(week.story)))
        week.play()

    @unsanitized
    def test_a_power_cut_drops_what_was_not_synced(self) -> None:
        room = MachineRoom(self, ["one"], ["sh", "-c", "cd disk; echo synced > file; sync file; echo not >> file"])
        machine = room.machines[0]
        machine.boot()
        self.assertEnds(machine.service)
        room.cut_power([machine])
        room.command = ["cat", "disk/file"]
        machine.boot()
        self.assertEqual(self.assertEnds(machine.service), "synced\n")


if __name__ == "__main__":
    main()
