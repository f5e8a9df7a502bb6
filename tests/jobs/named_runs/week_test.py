"""One short week. tools/bad-weeks plays whole ones, and times them."""
from harness import GRIDCAST, PATIENCE, JobTest, main, unsanitized, within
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
    def test_with_no_setting_and_no_standby_spares_take_over_for_as_long_as_a_disk_hangs(self) -> None:
        words = ["--job-name", "sea", "--checkpoint-folder", "disk/sea", "--grid", "4x2", "--spares", "5,7",
                 "--hosts", "sea[0-3]", "--key-file", "job.key", "--", self.program("flushes_each_step")]
        room = MachineRoom(self, [f"sea{at}" for at in range(4)], [GRIDCAST, "create", *words])
        room.machines[0].boot()
        self.assertEnds(room.machines[0].service)
        room.command[1] = "resume"
        room.machines[0].start_service()
        for machine in room.machines[1:]:
            machine.boot()
        services = [service for _, service in room.services[1:]]
        services[1].must_say("[2] confirmed")
        hang = room.machines[1].path("tmp") / "sync-hangs"
        hang.touch()
        self.assertTrue(within(PATIENCE, lambda: any("[2] confirmed" in it.output() for it in services[2:])),
                        services[1].output())
        hang.unlink()
        self.assertTrue(services[2].says("has given its ranks back"), services[1].output())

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
