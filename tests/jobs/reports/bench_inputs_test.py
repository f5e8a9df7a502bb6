"""A benchmark drops nothing that it is given, and one that goes on from disk reports truly."""

import json
import re

from harness import GRIDCAST, Process, main
from steered_run import SteeredRun

WORKLOAD = """
name = "short"
seed = 1
timesteps = 8
grid = {shape = "2x2"}
step = [{op = "allreduce", bytes = "1kB"}, {op = "compute", time = "50ms"}]
"""
SAVES = 'checkpoint = {bytes = "1kB", every = 1}\n'
ON_DISK = "--checkpoints", "disk", "--checkpoint-folder", "disk"


class BenchTest(SteeredRun):
    def bench(self, more: str, *flags: object) -> Process:
        (self.folder / "job.toml").write_text(WORKLOAD + more)
        return self.spawn(GRIDCAST, "bench", "job.toml", *flags)


class WhatABenchmarkIsGiven(BenchTest):
    def test_as_the_duration_of_a_cut_is_used_or_named(self) -> None:
        cut = 'fault = [{kind = "cut", timestep = 1, links = [[0, 1]]%s}]'
        for_good = self.bench(cut % "", "--simulate", "--timesteps", 200)
        self.must_end(for_good)
        brief = self.bench(cut % ', duration = "100ms"', "--simulate", "--timesteps", 200)
        brief.exit_code()
        silence = re.findall(r"link 0-1 was silent in timesteps \d+ to \d+", for_good.output())[0]
        self.assertTrue("duration" in brief.output() or silence not in brief.output(), silence)

    def test_as_a_key_that_its_kind_does_not_use_is_refused(self) -> None:
        for key in 'duration = "1s"', 'disk = "empty"', "one_way = true":
            bench = self.bench('fault = [{kind = "kill", timestep = 1, nodes = [1], %s}]' % key, "--simulate")
            self.assertIn(f"`{key.split()[0]}`: is only for", self.assertEnds(bench, 2))
        for key in 'time = "1s"', "root = 1", 'bytes = "8B"', 'reduce = "max"':
            (self.folder / "job.toml").write_text(WORKLOAD.replace('"allreduce", bytes = "1kB"', f'"barrier", {key}'))
            bench = self.spawn(GRIDCAST, "bench", "job.toml", "--simulate")
            self.assertIn(f"`{key.split()[0]}`: is only for", self.assertEnds(bench, 2))

    def test_as_a_setting_that_the_workload_outranks_is_named(self) -> None:
        (self.folder / "site.toml").write_text('grid = "3x3"\n')
        said = self.must_end(self.bench("", "--simulate", "--settings", "site.toml"))
        self.assertIn("`shape` outranks the setting grid", said)

    def test_in_a_settings_file_is_used_or_named(self) -> None:
        (self.folder / "site.toml").write_text("ranks_per_node = 2\n")
        bench = self.bench("", "--simulate", "--settings", "site.toml", "--json", "result.json")
        bench.exit_code()
        if "site.toml" not in bench.output():
            self.assertEqual(json.loads((self.folder / "result.json").read_text())["timesteps"][0]["live_ranks"], 8)


class ABenchmarkThatGoesOnFromDisk(BenchTest):
    def stop_at_a_checkpoint(self) -> list[str]:
        """Returns the lines of its log."""
        first = self.bench(SAVES, *ON_DISK, "--timesteps", 10**4, "--timestep-log", "first")
        first.must_say("timestep 2 ")
        self.spawn(GRIDCAST, "stop", "--at-checkpoint")
        self.must_end(first, 75)
        return (self.folder / "first").read_text().splitlines()

    def test_has_logged_the_timestep_in_which_it_stopped(self) -> None:
        lines = self.stop_at_a_checkpoint()
        timesteps = len(lines) + 4
        self.must_end(self.bench(SAVES, *ON_DISK, "--timesteps", timesteps, "--timestep-log", "second"))
        lines += (self.folder / "second").read_text().splitlines()
        self.assertEqual([json.loads(line)["timestep"] for line in lines], list(range(timesteps)))
        self.assertEqual({(entry["epoch"], entry["live_ranks"]) for entry in map(json.loads, lines)}, {(1, 4)})

    def test_has_a_report_that_gives_a_cause_to_its_own_timestep(self) -> None:
        timesteps = len(self.stop_at_a_checkpoint()) + 8
        self.must_end(self.bench(SAVES, *ON_DISK, "--timesteps", timesteps, "--json", "result.json"))
        # What makes a timestep slow depends on the host. So the result is given one cause that does not.
        result = json.loads((self.folder / "result.json").read_text())
        result["slow_timesteps"] = [{"timestep": result["timesteps"][1]["timestep"], "causes": [{"text": "a pause"}]}]
        (self.folder / "result.json").write_text(json.dumps(result))
        self.must_end(self.spawn(GRIDCAST, "report", "result.json", "-o", "page.html"))
        page = json.loads(re.findall(r'id="data">(.*?)</script>', (self.folder / "page.html").read_text(), re.S)[0])
        self.assertEqual([at for at, shown in enumerate(page[0]["timesteps"]) if shown["causes"]], [1])

    def test_does_not_take_another_seeds_state_for_wrong_results(self) -> None:
        timesteps = len(self.stop_at_a_checkpoint()) + 4
        second = self.bench(SAVES, *ON_DISK, "--timesteps", timesteps, "--seed", 2)
        self.assertIn("of another seed or workload", self.assertEnds(second, 2))
        self.assertNotRegex(second.output(), r"wrong results: [1-9]")
        self.assertIn("went on from disk", self.must_end(self.bench(SAVES, *ON_DISK, "--timesteps", timesteps)))


if __name__ == "__main__":
    main()
