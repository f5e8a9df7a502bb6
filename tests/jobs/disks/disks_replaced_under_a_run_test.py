"""A machine may be given an empty folder while its named run goes on."""

from harness import main, within
from troubled_run import TroubledRun

NO_RECORD = r"no disk has the run's record|there is no record of the run"


class DisksThatAreReplacedInTurn(TroubledRun):
    def test_keep_the_runs_record(self) -> None:
        self.plan(3)
        self.under_way()
        for at in range(3):
            self.stop_saving()
            self.disk(at).rename(self.folder / f"old-disk-{at}")
            self.must_go_on()
        within(10, lambda: any(self.folder.glob("disk-*/named-*")))  # Launchers look at their disks every 5 s.
        self.assert_resumes(self.cut_power(), unless=NO_RECORD)


if __name__ == "__main__":
    main()
