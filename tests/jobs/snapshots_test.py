"""A disk of a run on two machines is rolled back. Hard links stand in for its snapshot."""

import os
import re
import shutil

from harness import main
from troubled_run import TroubledRun


class ASnapshotOfTheFirstOfTwoDisks(TroubledRun):
    def put_it_back_while_the_other_is_unmounted(self, verb: str) -> None:
        self.plan(2)
        self.under_way(verb)
        self.cut_power()
        snapshot = shutil.copytree(self.disk(0), self.folder / "snapshot", copy_function=os.link)
        self.start_all(verb)
        self.must_go_on()
        confirmed = self.cut_power()
        for entry in list(self.disk(0).iterdir()):
            entry.rename(self.folder / f"gone-{entry.name}")
        shutil.copytree(snapshot, self.disk(0), copy_function=os.link, dirs_exist_ok=True)
        unmounted = self.disk(1).rename(self.folder / "unmounted")

        self.start_all(verb)
        self.wait_for(lambda: re.search("(because|refused.*:) only 1 of", self.output()), unless=r"\] restored \d+")
        self.cut_power()
        shutil.rmtree(self.disk(1), ignore_errors=True)
        unmounted.rename(self.disk(1))
        self.assert_resumes(confirmed, unless=r"\] .*refused.*", verb=verb)

    def test_does_not_take_a_named_run_back(self) -> None:
        self.put_it_back_while_the_other_is_unmounted("resume")

    def test_does_not_take_a_run_with_no_name_back(self) -> None:
        self.put_it_back_while_the_other_is_unmounted("run")


if __name__ == "__main__":
    main()
