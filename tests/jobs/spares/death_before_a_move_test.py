"""A node dies in a save, just before rank 0 chooses the nodes that move."""
import re
import sys

from harness import GRIDCAST, SOURCE, CannotRun, JobTest, main, unsanitized, wait_until

AGENDA, COPY = 5, 7  # Steps of src/checkpoint/checkpoints.cpp, counted from the job's first.


@unsanitized
class ADeathBeforeAMove(JobTest):
    def keeps_the_checkpoint(self, step: int, *flags: str) -> None:
        self.built("python")
        folder = self.folder / str(self.spawned)
        folder.mkdir()
        mortal = f'[ "$GRIDCAST_PROCESS" = 4 ] && export GRIDCAST_STRIKE=kill:prepared:{step}; exec "$@"'
        job = self.launch("--grid", "3x3", "--spares", "column", "--checkpoints", "memory", "--state", "state",
                          "--suspicion-timeout", "300s", *flags, "--", "sh", "-c", mortal, "-",
                          sys.executable, SOURCE / "tests/jobs/python/dies_before_a_move.py", cwd=folder)
        wait_until(lambda: job.output().count("has a checkpoint") == 6, "the first checkpoint")
        retire = self.spawn(GRIDCAST, "retire", 1, folder / "state")
        if retire.exit_code() != 0:
            raise CannotRun(retire.output())
        (folder / "go").touch()
        line = re.compile(r"the restore gave (.*)\n")
        wait_until(lambda: line.search(job.output()), "the restore")
        job.end()
        self.assertEqual(line.findall(job.output())[0], "a success")

    def test_keeps_the_checkpoint_on_a_torus(self) -> None:
        self.keeps_the_checkpoint(COPY)

    def test_keeps_the_checkpoint_if_it_comes_earlier(self) -> None:
        self.keeps_the_checkpoint(AGENDA, "--wrap=false")

    # journal/bugs/death-before-a-move-aborts-rank-0.md
    def test_keeps_the_checkpoint_on_a_mesh(self) -> None:
        for _ in range(12):  # The death may fail the copy instead.
            self.keeps_the_checkpoint(COPY, "--wrap=false")


if __name__ == "__main__":
    main()
