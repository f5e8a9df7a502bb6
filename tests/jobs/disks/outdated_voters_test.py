"""Disks that have missed records neither take a run back nor keep it from going on."""

import os
import re
import shutil

from harness import CannotRun, main, wait_until, within
from troubled_run import TroubledRun

VERDICT = r"\] restored \d+ |--lost-disks|waiting, because [^;\n]*(`confirmed-`|checkpoint)"


class NoRunGoesBack(TroubledRun):
    def assert_no_older_than(self, confirmed: int) -> None:
        """It may wait, or be refused."""
        wait_until(lambda: re.search(VERDICT, self.output()) or self.machines[0].exit_code(0) is not None, "a verdict")
        for step in re.findall(r"\] restored (\d+) ", self.output()):
            self.assertGreaterEqual(int(step), confirmed, "the run went back")

    def put_a_backup_beside_a_replaced_host(self, hosts: int) -> None:
        self.plan(hosts, standbys=1)
        self.under_way()
        self.cut_power()
        shutil.copytree(self.disk(0), self.folder / "backup")
        self.start_all()
        self.machines[hosts].must_say("stands by")
        self.must_go_on()
        self.cut_power(1)
        self.machines[hosts].must_say("] confirmed")
        self.must_go_on()
        confirmed = self.cut_power()
        shutil.rmtree(self.disk(0))
        shutil.copytree(self.folder / "backup", self.disk(0))
        for at in range(hosts):  # The standby, which has the newest checkpoint, is late.
            self.start(at)
        self.assert_no_older_than(confirmed)

    def test_by_one_backup_of_three_hosts(self) -> None:
        self.put_a_backup_beside_a_replaced_host(3)

    def test_by_one_backup_of_two_hosts(self) -> None:
        self.put_a_backup_beside_a_replaced_host(2)

    def run_beside_a_machine_of_spares(self) -> int:
        self.plan(3, "--spares", 1)
        self.create()
        self.steer("no-saves")  # A checkpoint that follows the restore at once may reach the spare's disk.
        self.start_all()
        self.machines[0].must_say("unsaved 100")
        self.allow("no-saves")
        wait_until(lambda: self.last("confirmed") > self.last("unsaved") + 20, "checkpoints")
        return self.cut_power()

    def test_if_only_a_spares_disk_has_a_record(self) -> None:
        confirmed = self.run_beside_a_machine_of_spares()
        for record in list(self.folder.glob("disk-[01]/confirmed-*")):
            record.unlink()
        self.start_all()
        self.assert_no_older_than(confirmed)

    def test_to_its_beginning_if_all_parts_are_lost(self) -> None:
        self.run_beside_a_machine_of_spares()
        for at in 0, 1:
            shutil.rmtree(self.disk(at))
        for at in range(3):
            self.start(at, "--lost-disks")
        self.assert_no_older_than(1)

    def run_without_the_ranks_disk(self) -> None:
        self.start_all("run")
        wait_until(lambda: 0 < self.last("confirmed") > self.last("restored") + 20, "checkpoints")
        confirmed = self.cut_power()
        self.disk(0).rename(self.folder / "not-mounted")
        self.start_all("run")
        self.assert_no_older_than(confirmed)

    def test_to_its_beginning_beside_two_disks_that_it_has_claimed(self) -> None:
        self.plan(3)
        self.flags = ["--grid", "5x1", "--spares", 2, "--placement", "0:3,1,2"]
        self.run_without_the_ranks_disk()

    def test_to_a_copy_of_its_shared_folder_that_it_has_claimed(self) -> None:
        self.plan(2, "--spares", 2, "--placement", "0:4,1:2", columns=3, shared=True)
        self.under_way("run")
        self.cut_power()
        shared, self.shared = self.disk(0), False
        for at in 0, 1:
            shutil.copytree(shared, self.disk(at))
        self.run_without_the_ranks_disk()

    def test_to_its_beginning_if_the_only_disk_with_parts_is_lost(self) -> None:
        self.plan(2, "--spares", 2, "--placement", "0:4,1:2", columns=3)
        self.under_way()
        wait_until(lambda: any(self.disk(1).glob("confirmed-*")), "a record on the spares' disk")
        self.machines[0].must_say("confirmed 20")
        self.cut_power()
        shutil.rmtree(self.disk(0))
        for at in 0, 1:
            self.start(at, "--lost-disks")
        self.assert_no_older_than(1)


class ACopyOfHardLinks(TroubledRun):
    def test_does_not_end_the_job_on_its_original(self) -> None:
        self.plan(1, columns=3)
        self.under_way("run")
        self.cut_power()
        shutil.copytree(self.disk(0), self.disk(1), copy_function=os.link)
        self.start(0, verb="run").must_say("confirmed")
        self.start(1, verb="run").must_say("confirmed")
        self.cut_power(1)
        self.assert_goes_on(unless="a newer job has claimed")


class AWholeCheckpoint(TroubledRun):
    def damage_one_file(self, verb: str) -> None:
        self.plan(3, "--spares", 1)
        self.under_way(verb)
        self.retire(0)
        confirmed = self.cut_power()
        for part in self.disk(1).glob("checkpoint-*/rank-0.copy"):
            part.write_bytes(b"")
        self.assert_resumes(confirmed, unless="refused.*No other disk has it whole", verb=verb)

    def test_is_read_from_a_spare_if_a_copy_is_damaged(self) -> None:
        self.damage_one_file("resume")

    def test_is_read_from_a_spare_if_a_copy_is_damaged_in_a_run_with_no_name(self) -> None:
        self.damage_one_file("run")

    def take_a_retired_machines_disk(self, fails_first: bool = False) -> None:
        self.plan(3, "--spares", 1)
        self.under_way()
        self.retire(1)
        self.stop_saving()
        if fails_first:
            (self.disk(1) / "run-0000000000000001").touch()  # A folder of two runs fails every errand.
            self.machines[0].must_say(f"unsaved {self.last('unsaved') + 120}")  # Its launcher has looked by then.
        self.disk(1).rename(self.folder / "old-disk")

    def lose_another_disk_once_the_new_one_has_a_record(self) -> None:
        self.must_go_on()
        within(12, lambda: any(self.disk(1).glob("confirmed-*")))  # Launchers look at their disks every 5 s.
        if self.machines[1].exit_code(0) is not None:
            raise CannotRun("the retired machine's launcher has ended")
        self.must_go_on()
        confirmed = self.cut_power()
        shutil.rmtree(self.disk(2))
        self.assert_resumes(confirmed, unless=r"waiting, because only \d of the run's \d disks")

    def test_outlives_a_disk_after_a_retired_machines_was_replaced(self) -> None:
        self.take_a_retired_machines_disk()
        self.lose_another_disk_once_the_new_one_has_a_record()

    def test_outlives_a_disk_after_a_retired_machines_failed_and_was_replaced(self) -> None:
        self.take_a_retired_machines_disk(fails_first=True)
        self.lose_another_disk_once_the_new_one_has_a_record()

    def test_is_restored_without_the_two_machines_of_spares(self) -> None:
        self.plan(4, "--spares", 2, "--placement", "0:3,1:3,2,3", columns=2)
        self.under_way()
        self.wait_for_members(8)
        self.must_go_on()
        confirmed = self.cut_power()
        for at in 0, 1:
            self.start(at)
        self.wait_for(lambda: self.last("confirmed") > confirmed + 1, unless="only 2 of the run's 4 disks")


if __name__ == "__main__":
    main()
