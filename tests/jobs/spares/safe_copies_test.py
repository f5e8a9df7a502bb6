"""Lost copies are remade while programs compute, and a move leaves none at risk. See engine/safe_copies_test.cpp."""
import os
import re
import signal

from harness import JobTest, main, wait_until, within

REMADE = "lost copies are remade"


class ACheckpoint(JobTest):
    def start(self, *flags: object, ranks: int, timesteps: str = "ordinary") -> None:
        (self.folder / "compute").touch()
        self.job = self.launch(*flags, "--checkpoints", "memory", "--save-every", 1, "--log", "info", "--",
                               self.program("waits_in_its_timestep"), timesteps)
        wait_until(lambda: self.job.output().count(" computes") == ranks, "the third timestep")

    def processes(self, rank: int) -> list[int]:
        return [int(it) for it in re.findall(rf"rank {rank} is process (\d+)", self.job.output())]

    def kill(self, rank: int) -> None:
        os.kill(self.processes(rank)[-1], signal.SIGKILL)

    def assertFinishes(self) -> None:
        (self.folder / "end").touch()
        for file in self.folder / "compute", *self.folder.glob("set-up-*"):
            file.unlink(missing_ok=True)
        self.assertIn("has finished", self.assertEnds(self.job))

    def outlives_two_deaths(self, timesteps: str, ranks_per_node: int) -> None:
        """The last node of 2x2 keeps the first's copies."""
        self.start("--grid", "2x3", "--spares", "column", "--ranks-per-node", ranks_per_node,
                   ranks=4 * ranks_per_node, timesteps=timesteps)
        (self.folder / f"set-up-{2 * ranks_per_node}").touch()
        self.kill(0)
        self.job.says(REMADE, 30)
        self.kill(3 * ranks_per_node)
        self.assertFinishes()

    def test_outlives_a_rank_and_then_its_keeper_while_all_compute(self) -> None:
        self.outlives_two_deaths("ordinary", 2)

    def test_outlives_them_in_a_replayable_timestep(self) -> None:
        self.outlives_two_deaths("replayable", 2)

    def test_outlives_the_only_other_node_with_ranks_as_one_goes_home(self) -> None:
        self.start("--grid", "1x3", "--spares", 1, "--restarts", 3, ranks=2)
        (self.folder / "compute").unlink()
        (self.folder / "set-up-0").touch()
        self.kill(0)
        self.assertTrue(within(60, lambda: "back to node 0" in self.job.output()), "the rank has not gone home")
        self.kill(1)
        self.assertFinishes()


if __name__ == "__main__":
    main()
