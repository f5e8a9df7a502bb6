"""A folder that still holds an earlier run of the same name says nothing about this one."""

import shutil

from harness import main
from steered_run import REFUSED, SAVED, SteeredRun


class ARunThatIsCreatedAnew(SteeredRun):
    def finish(self) -> None:
        self.under_way()
        self.steer("finish")
        for machine in self.machines.values():
            self.must_end(machine)
        self.allow("finish")

    def follow_a_finished_run(self, but: int) -> None:
        """All folders are emptied, but that one."""
        self.finish()
        for at in set(range(self.count)) - {but}:
            shutil.rmtree(self.disk(at))
        self.machines = {}
        self.create()

    def assert_computes(self) -> None:
        self.assertTrue(self.goes_on(), self.output())
        self.assertEqual(self.last("restored"), 0)

    def test_computes_though_a_standby_has_the_end_of_the_last(self) -> None:
        self.plan(3, standbys=1)
        self.follow_a_finished_run(but=3)
        self.start(0).must_say("waiting, because")
        self.start(3).must_say("waiting, because")
        self.start(1).must_say("waiting, because")
        self.start(2)
        self.assert_computes()
        self.assertIn("holds another run", self.assert_all_end(REFUSED, 3))

    def test_gives_no_place_to_a_host_that_has_the_last_one(self) -> None:
        self.plan(3, standbys=1)
        self.follow_a_finished_run(but=1)
        self.start_all()
        self.assert_computes()

    def test_computes_though_a_machine_of_spares_has_the_end_of_the_last(self) -> None:
        self.plan(4, "--spares", 1)
        self.follow_a_finished_run(but=3)
        self.start_all()
        self.assert_computes()

    def check_that_an_empty_folder_waits(self) -> None:
        self.follow_a_finished_run(but=3)
        self.start(1).must_say("waiting, because")
        self.must_end(self.start(3))  # For all that it can know, its own run is meant.
        self.start(0)
        self.start(2)
        self.assertEqual(list(self.disk(1).glob("named-*-2")), [])
        self.assert_computes()

    def test_is_awaited_by_an_empty_machine_that_first_meets_the_last_ones_standby(self) -> None:
        self.plan(3, standbys=1)
        self.check_that_an_empty_folder_waits()

    def test_is_awaited_by_an_empty_machine_that_first_meets_the_last_ones_spares(self) -> None:
        self.plan(4, "--spares", 1)
        self.check_that_an_empty_folder_waits()

    def test_is_not_awaited_by_an_empty_machine_once_all_have_come_with_one_run(self) -> None:
        self.plan(3, standbys=1)
        self.finish()
        shutil.rmtree(self.disk(1))
        self.start(1).must_say("waiting, because")
        for at in 0, 2, 3:
            self.start(at)
        self.assertNotIn("restored", self.assert_all_end(0))


class AnEarlierRunWithMoreAttempts(SteeredRun):
    def test_on_one_disk_does_not_outvote_the_run_on_the_others(self) -> None:
        self.plan(4, "--spares", 1)
        self.create(3)
        for _ in range(2):  # Each counts as an attempt.
            self.must_end(self.start(3, "--from-checkpoint", verb="create"))
        self.disk(3).rename(self.folder / "earlier")
        self.under_way()
        self.must_end(self.on(0, "stop", "--at-checkpoint"))
        for machine in self.machines.values():
            self.must_end(machine, SAVED)
        shutil.rmtree(self.disk(3))
        (self.folder / "earlier").rename(self.disk(3))
        for at in range(3):
            self.start(at)
        self.machines[0].must_say("waiting, because")
        self.start(3)
        self.assertTrue(self.goes_on(), self.output())
        self.assertIn("holds another run", self.assert_all_end(REFUSED, 3))


if __name__ == "__main__":
    main()
