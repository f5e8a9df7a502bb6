"""A named run's folder is unmounted when its attempt ends."""

from harness import known_issue, main, symptom, wait_until, within
from troubled_run import TroubledRun

PROMISED_SECONDS = 20


class UnmountedRun(TroubledRun):
    def unmount(self, hosts: int = 2, standbys: int = 0) -> None:
        self.plan(hosts, shared=True, standbys=standbys)
        self.under_way()
        self.stop_saving()
        self.unmounted = self.disk(0).rename(self.folder / "unmounted")

    def mount(self) -> None:
        if self.disk(0).exists():
            self.disk(0).rename(self.folder / "mount-point")
        self.unmounted.rename(self.disk(0))


class TheFinishOfARunWithASharedFolder(UnmountedRun):
    def test_is_recorded_if_that_stays(self) -> None:
        self.plan(2, shared=True)
        self.under_way()
        self.steer("finish")
        self.assert_all_end(0)

    def test_is_recorded_once_that_is_back(self) -> None:
        self.unmount()
        self.steer("no-finish")  # That would be refused, with the folder away.
        self.steer("finish")
        # Each says so in its attempt, on leaving that, and a minute later. By then no write is under way.
        waits = "too few disks have recorded that"
        wait_until(lambda: all(it.output().count(waits) > 2 for it in self.machines.values()), "the third reminder")
        wait_until(lambda: any(self.disk(0).glob("named-*")), "a record in the mount point")
        self.mount()
        self.assertTrue(within(PROMISED_SECONDS, lambda: self.machines[0].exit_code(0) == 0), self.output()[-300:])


class AHostThatHasHadRanks(UnmountedRun):
    def wait_while_the_others_reboot(self, standbys: int) -> None:
        self.unmount(hosts=3, standbys=standbys)
        self.machines[0].must_say(f"unsaved {self.last('unsaved') + 80}")  # A standby has looked at its disk by then.
        self.steer("abort", 3)
        self.machines[0].must_say("none here has the run's record")
        self.cut_power(1, 2)
        for rebooted in [self.start(1), self.start(2)]:
            rebooted.exit_code(3 * PROMISED_SECONDS)
        self.assertIsNone(self.machines[0].exit_code(PROMISED_SECONDS))

    def test_waits_for_its_shared_folder(self) -> None:
        self.wait_while_the_others_reboot(standbys=0)

    def test_waits_for_its_shared_folder_beside_a_standby(self) -> None:
        self.wait_while_the_others_reboot(standbys=1)


class AHostThatHasStoodBy(UnmountedRun):
    def test_waits_for_its_shared_folder_in_a_place_that_it_gets(self) -> None:
        self.unmount(standbys=1)
        confirmed = self.last("confirmed")
        waits, refusal = "none here has the run's record", "there is no record of the run"
        self.steer("abort", 3)
        self.wait_for(lambda: waits in self.output(), unless=refusal)
        self.cut_power(1)
        self.wait_for(lambda: waits in self.machines[2].output(), unless=refusal)
        self.mount()
        self.allow("no-saves")
        self.assert_goes_on(unless=refusal)
        self.assertEqual(self.last("restored"), confirmed)


class TheSecondOfTwoDisks(TroubledRun):
    def lose_power_while_it_is_unmounted(self, is_mounted_at_boot: bool) -> None:
        self.plan(2)
        self.under_way()
        self.stop_saving()
        unmounted = self.disk(1).rename(self.folder / "unmounted")
        self.must_go_on()
        self.must_go_on()
        self.stop_saving()
        confirmed = self.cut_power()
        self.allow("no-saves")
        if is_mounted_at_boot:
            self.disk(1).rename(self.folder / "mount-point")
            unmounted.rename(self.disk(1))
        self.assert_resumes(confirmed, unless="because only 1 of the run's 2 disks")

    def test_is_replaced_by_its_mount_point(self) -> None:
        self.lose_power_while_it_is_unmounted(is_mounted_at_boot=False)

    # journal/bugs/remounted-junior-strands-a-run.md
    @known_issue(
        "stranded run",
        trigger="A run on two machines saves while the second disk is unmounted. After a power cut, that is back.",
        effect="The run waits or is refused, though both disks are here and the first has the whole checkpoint.",
        way_round="Start it once with `--lost-disks`.",
    )
    def test_may_be_mounted_again(self) -> None:
        with symptom("only 1 of the run's 2 disks"):
            self.lose_power_while_it_is_unmounted(is_mounted_at_boot=True)


if __name__ == "__main__":
    main()
