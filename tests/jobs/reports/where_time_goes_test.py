"""benchmarks/where-time-goes reads the results and traces that this release writes."""

import sys

from harness import GRIDCAST, SOURCE, JobTest, main

TOOL = sys.executable, SOURCE / "benchmarks/where-time-goes"


class WhereTimeGoes(JobTest):
    def test_a_broadcasts_last_byte_leaves_near_its_bound_and_before_it_returns(self) -> None:
        workload = SOURCE / "workloads/one-broadcast.toml"
        flags = "--grid", "2x2", "--scale", 100, "--timesteps", 1, "--trace", "on", "--state", "state"
        self.assertEnds(self.spawn(GRIDCAST, "bench", workload, *flags, "--json", "result.json"))
        self.assertEnds(self.spawn(GRIDCAST, "trace", "state", "-o", "trace.json"))
        (self.folder / "calls.json").write_text(self.assertEnds(self.spawn(*TOOL, "digest", "trace.json")))
        table = self.assertEnds(self.spawn(*TOOL, "table", "result.json", "calls.json"))
        (row,) = (line.split("|")[2:-1] for line in table.splitlines() if line.startswith("| broadcast"))
        bound, half, most, last, returned = map(float, row[:5])
        self.assertEqual([half, most, last, returned], sorted([half, most, last, returned]))
        self.assertGreater(last, 0.95 * bound)
        self.assertAlmostEqual(sum(int(share.strip(" %")) for share in row[6:10]), 100, delta=2)


if __name__ == "__main__":
    main()
