"""What a launcher forks: its ranks until they call exec(), and the watcher of its temporary folder."""
import os
import signal
from pathlib import Path

from harness import JobTest, Process, main, unsanitized


class AForkOfTheLauncher(JobTest):
    def launch_with_strict_malloc(self, *command: str) -> Process:
        return self.launch("--grid", "1x2", "--", *command,
                           variables={"LD_PRELOAD": str(self.program("libno_malloc_after_fork.so"))})

    @unsanitized
    def test_removes_the_temporary_folder_without_allocating_or_following_links(self) -> None:
        kept = self.folder / "elsewhere/kept"
        kept.parent.mkdir()
        kept.touch()
        script = '[ $GRIDCAST_RANK = 1 ] || exec ln -s "$PWD/elsewhere" "$GRIDCAST_STATE/node-0/link"'
        self.assertEnds(self.launch_with_strict_malloc("sh", "-c", script))
        self.assertFalse((self.folder / "allocated-after-fork").exists())
        self.assertEqual(list(self.folder.glob("gridcast-*")), [])
        self.assertTrue(kept.exists())

    @unsanitized
    def test_says_why_a_rank_cannot_start_without_allocating(self) -> None:
        (self.folder / "script").write_text("#!/no/such/shell\n")
        (self.folder / "script").chmod(0o700)
        self.assertIn("cannot start ./script: No such file or directory",
                      self.assertEnds(self.launch_with_strict_malloc("./script"), 127))

    def test_is_not_waited_for_in_silence(self) -> None:
        job = self.launch("--grid", "1x1", "--", "sh", "-c", "echo begun; until [ -e end ]; do sleep 0.1; done")
        job.must_say("begun")
        children = Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()
        watcher = int(children[0])
        os.kill(watcher, signal.SIGSTOP)
        (self.folder / "end").touch()
        has_said = job.says(f"waiting, because process {watcher} has yet to remove")
        os.kill(watcher, signal.SIGCONT)
        self.assertTrue(has_said, self.assertEnds(job))


if __name__ == "__main__":
    main()
