"""What else lies in a checkpoint folder, and what happens to one behind a job's back."""

import re
import shutil
from collections.abc import Iterable
from pathlib import Path

from harness import CannotRun, JobTest, Process, main, wait_until


def confirmed(job: Process) -> int:
    return max(map(int, re.findall(r"\] confirmed (\d+)", job.output())), default=0)


def wait_for_flushes_or_end(job: Process) -> None:
    known = confirmed(job)
    wait_until(lambda: confirmed(job) > known + 3 or job.popen.poll() is not None, "flushes")


class OtherNamesInTheFolder(JobTest):
    def run_beside(self, name: str) -> None:
        own = self.folder / "disk" / name
        own.mkdir(parents=True)
        (own / "results").write_text("a week's work")
        job = self.start_job()
        wait_for_flushes_or_end(job)
        (self.folder / "finish").touch()
        self.assertEnds(job)
        self.assertTrue((own / "results").exists(), f"{name} was deleted")

    def start_job(self) -> Process:
        flags = ("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "disk")
        return self.launch(*flags, "--", self.program("flushes_each_step"))

    def resume_beside(self, name: str) -> None:
        first = self.start_job()
        first.must_say("confirmed 1")
        first.end()
        self.run_beside(name)

    def test_a_word_is_left_alone(self) -> None:
        self.resume_beside("checkpoint-january")

    def test_a_date_is_left_alone(self) -> None:
        self.resume_beside("checkpoint-01-09-2027")

    def test_a_date_does_not_keep_a_run_from_beginning(self) -> None:
        self.run_beside("checkpoint-2027-01-09")


class DisksThatAreMountedLate(JobTest):
    """A machine's folder is a link, to its disk or else to an empty mount point."""

    def mount(self, machines: Iterable[int], kind: str) -> None:
        for machine in machines:
            target = self.folder / f"{kind}-{machine}"
            target.mkdir(exist_ok=True)
            (self.folder / "link").symlink_to(target)
            (self.folder / "link").replace(self.folder / f"folder-{machine}")

    def start_job(self) -> list[Process]:
        # While the file `full` exists, the last machine can make files but not fill them.
        script = 'trap "" XFSZ; [ -e full -a $GRIDCAST_RANK = 2 ] && ulimit -f 0; exec "$0"'
        return [
            self.launch(
                *("--grid", "3x1", "--transport", "tcp", *self.cluster(machine, 3)),
                *("--checkpoints", "disk", "--checkpoint-folder", f"folder-{machine}"),
                *("--", "sh", "-c", script, self.program("saves_by_command")),
            )
            for machine in range(3)
        ]

    def tell(self, job: list[Process], number: int, word: str) -> None:
        (self.folder / f"{word}-{number}").touch()
        job[0].says(f"command {number} is done")

    def end(self, job: list[Process], number: int) -> None:
        (self.folder / f"end-{number}").touch()
        wait_until(lambda: all(it.popen.poll() is not None for it in job), "the job's end")
        for command in [*self.folder.glob("flush-*"), *self.folder.glob("end-*")]:
            command.unlink()

    def parts(self) -> set[Path]:
        return set(self.folder.glob("disk-[01]/checkpoint-*/rank-*"))

    def mount_under_a_new_job(self, was_full: bool, at_once: bool = False) -> None:
        self.mount(range(3), "disk")
        job = self.start_job()
        self.tell(job, 1, "flush")
        self.end(job, 2)
        self.mount([2], "new-disk")
        if was_full:
            (self.folder / "full").touch()
            self.end(self.start_job(), 1)
            (self.folder / "full").unlink()
        saved = self.parts()
        if not saved:
            raise CannotRun("nothing was saved")

        self.mount([0, 1], "mount-point")
        job = self.start_job()
        self.tell(job, 1, "flush")
        for machine in (0, 1):
            self.mount([0, 1] if at_once else [machine], "disk")
            self.tell(job, 2 + machine, "flush")
        self.end(job, 4)
        self.assertEqual(saved - self.parts(), set(), "these confirmed parts were deleted")

    def test_keep_their_checkpoint(self) -> None:
        self.mount_under_a_new_job(was_full=False)

    def test_keep_their_checkpoint_beside_a_disk_that_has_only_a_claim(self) -> None:
        self.mount_under_a_new_job(was_full=True)

    def test_keep_their_checkpoint_if_all_are_mounted_at_once(self) -> None:
        self.mount_under_a_new_job(was_full=True, at_once=True)


class PartsThatVanish(JobTest):
    def restore_after_two_saves(self, removes: bool) -> None:
        words = ("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "disk")
        job = self.launch(*words, "--", self.program("saves_by_command"))
        (self.folder / "flush-1").touch()
        job.must_say("command 1 is done")

        def are_written() -> bool:
            parts = self.folder.glob("disk/checkpoint-*/rank-*")
            return sum(part.read_bytes().startswith(b"GRIDCAST") for part in parts) == 8

        def seem_idle() -> bool:
            ranks = Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()
            try:
                threads = [it for rank in ranks for it in Path(f"/proc/{rank}").glob("task/*/comm")]
                # Each of the two ranks has one of that name for life.
                return sum(it.read_text() == "gridcast-disk\n" for it in threads) == 2
            except OSError:  # One has just ended.
                return False

        def are_synced() -> bool:
            # A listing of threads may skip some while another ends.
            return all(seem_idle() for _ in range(5))

        wait_until(lambda: len(list(self.folder.glob("disk/checkpoint-*"))) == 1, "the removal")
        wait_until(are_synced, "the disk to be idle")
        before = set(self.folder.glob("disk/checkpoint-*"))
        (self.folder / "save-2").touch()
        wait_until(lambda: are_written() and are_synced(), "the second checkpoint's parts")
        if removes:
            (unconfirmed,) = set(self.folder.glob("disk/checkpoint-*")) - before
            shutil.rmtree(unconfirmed)
        for number in (3, 4):  # One records it, and the next removes the checkpoint before.
            (self.folder / f"save-{number}").touch()
            if job.says(f"command {number} is done"):
                wait_until(are_synced, "the disk to be idle")
        job.end()
        again = self.launch(*words, "--", self.program("saves_by_command"))
        self.assertTrue(again.says("restored step"), again.output())

    def test_a_checkpoint_that_is_left_alone_is_restored(self) -> None:
        self.restore_after_two_saves(removes=False)

    def test_before_their_record_do_not_replace_the_last_checkpoint(self) -> None:
        self.restore_after_two_saves(removes=True)


if __name__ == "__main__":
    main()
