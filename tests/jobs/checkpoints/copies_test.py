"""No one machine, row or column takes a state together with its copy."""
import re

from harness import JobTest, main


class Copies(JobTest):
    """The grid is 6x3. Some ranks die at step 12, and the last save was at step 10."""

    def model(self, victims: range) -> list[object]:
        return [self.program("saves_and_restores"), 20, 10, "12:" + ",".join(map(str, victims))]

    def check_restored(self, output: str) -> None:
        self.assertEqual(set(re.findall(r"restored step (\d+)", output)), {"10"}, output)
        self.assertEqual(len(re.findall(r"rank \d+ ends with", output)), 18, output)

    def test_they_go_by_the_launchers_machines_whatever_the_placement(self) -> None:
        launchers = [self.launch("--grid", "6x3", *self.cluster(machine, 3), "--checkpoints", "memory",
                                 "--restarts", 1, "--placement", "rows", "--", *self.model(range(6, 12)))
                     for machine in range(3)]
        self.check_restored("".join(self.assertEnds(launcher) for launcher in launchers))

    def test_they_go_by_the_addresses_of_ranks_that_are_started_by_hand(self) -> None:
        victims = range(6, 12)
        ranks = self.ranks(self.model(victims), "6x3", checkpoints="memory", addresses=self.folder / "addresses")
        (self.folder / "addresses").write_text(
            "".join(f"{self.network}.{1 + node // 6}:{self.port + node}\n" for node in range(18)))
        ranks.start()
        for rank in victims:
            self.assertEnds(ranks[rank], -9)
        ranks.start(victims)
        self.check_restored("".join(self.assertEnds(ranks[rank]) for rank in range(18)))

    def test_they_outlive_a_row_of_a_mesh_and_the_row_that_it_cuts_off(self) -> None:
        job = self.launch("--grid", "6x3", "--wrap=false", "--checkpoints", "memory", "--restarts", 1, "--",
                          *self.model(range(12, 18)))
        self.check_restored(self.assertEnds(job))


if __name__ == "__main__":
    main()
