"""The checkpoints and named runs of version 1 go on from what they had confirmed, to the bits of a calm run.

STORED_BY names the release that wrote them.
"""

import os
import re
import shutil
import sys

from harness import GRIDCAST, SOURCE, JobTest, main, unsanitized

RELEASE = os.environ.get("STORED_BY", "b901ad5f")
STORED = SOURCE / "tests/jobs/stored" / RELEASE
# The step that each folder has confirmed, as the release that wrote it finds.
CONFIRMED = {
    "b901ad5f": {"unnamed": 150, "shared": 150, "takeover": 350, "standby": 350, "at-checkpoint": 125, "stopped": 100},
    "05d548f0": {"unnamed": 100, "shared": 150, "takeover": 350, "standby": 350, "at-checkpoint": 125, "stopped": 50},
}[RELEASE]
# Sealed records show that the test's disks are copies, which make no majority unasked while a disk is missing.
WITHOUT_A_DISK = () if RELEASE == "b901ad5f" else ("--lost-disks",)
STOPPED = 143


class StoredOceanTest(JobTest):
    """Each row of the grid is a machine."""

    stored = STORED

    def take(self, name: str, hosts: int, *flags: object, standbys: int = 0, lost: str = "none") -> None:
        shutil.copytree(self.stored / name, self.folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns(lost))
        (self.folder / "ocean_model").symlink_to(self.built("examples/ocean_model"))
        self.hosts = hosts
        self.disks = ["disk" if name == "shared" else f"disk-{at}" for at in range(hosts + standbys)]
        self.flags = ["--job-name", "sea", "--grid", f"{hosts}x2", *flags]
        if standbys:
            self.flags += ["--standby", f"{self.network}.{hosts + 1}"]

    def on_all(self, *words: str, code: int = 0) -> str:
        launchers = [
            self.spawn(
                *(GRIDCAST, *words, *self.flags, *self.cluster(at, self.hosts)),
                *("--checkpoint-folder", disk, "--", "./ocean_model", "sea", 600, "12x12"),
            )
            for at, disk in enumerate(self.disks)
        ]
        return "".join(self.assertEnds(launcher, code) for launcher in launchers)

    def assert_goes_on(self, step: int, *words: str) -> None:
        output = self.on_all(*words)
        self.assertEqual(re.findall(r"starting from step (\d+)", output)[:1], [str(step)], output)
        self.assertRegex(output, "step 600: .* bits 4abb437417b3c04b")  # Those of that release, undisturbed.

    def assert_starts_nothing(self, code: int, news: str) -> None:
        output = self.on_all("resume", code=code)
        self.assertIn(news, output)
        self.assertNotIn("starting", output)

    def assert_resumes(self, step: int, *flags: str) -> None:
        self.assert_goes_on(step, "resume", *flags)
        self.assert_starts_nothing(0, "run sea has finished")


class AStoredOcean(StoredOceanTest):
    def test_without_a_name_goes_on_after_a_power_cut(self) -> None:
        self.take("unnamed", 3)
        self.assert_goes_on(CONFIRMED["unnamed"], "run", "--checkpoints", "disk")

    def test_without_a_name_goes_on_though_a_disk_is_lost(self) -> None:
        self.take("unnamed", 3, lost="disk-1")
        self.assert_goes_on(CONFIRMED["unnamed"], "run", "--checkpoints", "disk", *WITHOUT_A_DISK)

    def test_that_was_only_created_begins(self) -> None:
        self.take("created", 3)
        self.assert_resumes(0)

    def test_resumes_from_a_shared_folder(self) -> None:
        self.take("shared", 3)
        self.assert_resumes(CONFIRMED["shared"])

    def test_resumes_from_a_copy_of_its_shared_folder_on_every_machine(self) -> None:
        self.take("shared", 3)
        self.disks = [shutil.copytree(self.folder / "disk", self.folder / f"disk-{at}").name for at in range(3)]
        self.assert_resumes(CONFIRMED["shared"])
        self.on_all("create", "--from-checkpoint")
        shutil.rmtree(self.folder / "disk-1")  # The copies have become three disks, so one may be lost.
        self.assert_resumes(600)

    def test_resumes_after_spares_took_over(self) -> None:
        self.take("takeover", 4, "--spares", 2)
        self.assert_resumes(CONFIRMED["takeover"])

    def test_resumes_after_a_standby_took_over(self) -> None:
        self.take("standby", 3, standbys=1)
        self.assert_resumes(CONFIRMED["standby"])

    def test_resumes_after_a_stop_at_a_checkpoint(self) -> None:
        self.take("at-checkpoint", 4, "--spares", 2)
        self.assert_resumes(CONFIRMED["at-checkpoint"])

    def test_resumes_after_a_stop_at_a_checkpoint_though_a_disk_is_lost(self) -> None:
        self.take("at-checkpoint", 4, "--spares", 2, lost="disk-0")
        self.assert_resumes(CONFIRMED["at-checkpoint"], *WITHOUT_A_DISK)

    def test_that_was_stopped_stays_so_until_it_is_created_again(self) -> None:
        self.take("stopped", 3)
        self.assert_starts_nothing(STOPPED, "run sea was stopped for good")
        self.on_all("create", "--from-checkpoint")
        self.assert_resumes(CONFIRMED["stopped"])

    def test_that_has_finished_stays_so_and_keeps_its_last_checkpoint(self) -> None:
        self.take("finished", 3)
        self.assert_starts_nothing(0, "run sea has finished")
        self.on_all("create", "--from-checkpoint")
        self.assert_resumes(600)


class AStoredPythonState(JobTest):
    @unsanitized
    def test_with_records_goes_on(self) -> None:
        self.go_on()

    @unsanitized
    def test_gets_its_shapes_from_requests_alone(self) -> None:
        self.assertIn("the state has `depth` (shape", self.go_on("request"))

    def go_on(self, *words: str) -> str:
        self.built("python")
        shutil.copytree(STORED / "python", self.folder, dirs_exist_ok=True)
        job = self.launch(
            *("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "disk"),
            *("--", sys.executable, SOURCE / "tests/jobs/python/drifts_buoys.py", 20, *words),
        )
        output = self.assertEnds(job)
        self.assertEqual(output.count("starting from step 7\n"), 2, output)
        self.assertIn("[0] bits c21aa453f5192855", output)  # Those of that release, undisturbed.
        self.assertIn("[1] bits 6616f425de204b83", output)
        return output


if __name__ == "__main__":
    main()
