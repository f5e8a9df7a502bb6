"""Buffers and results that a node's ranks share, in every language. See programs/shares_buffers.cpp."""
import json
import os
import re
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import BUILD, GRIDCAST, SOURCE, JobTest, main, unsanitized

RANKS = 6
RESULT = sum(2 * (step + 1) + RANKS * (step + 1) + sum(range(RANKS)) for step in range(6))


def check_model(test: JobTest, *command: object) -> None:
    """Its death is replayed where there is a spare, and otherwise sends all back."""
    for flags, anew in (("--grid", "2x2", "--spares", 1), 2), (("--grid", "1x3", "--restarts", 1), RANKS):
        output = test.assertEnds(test.launch(*flags, "--ranks-per-node", 2, "--checkpoints", "memory",
                                             "--save-every", 3, "--", *command))
        results = dict(re.findall(r"rank (\d) result (\d+)\.", output))
        test.assertEqual(results, {str(rank): str(RESULT) for rank in range(RANKS)}, output)
        test.assertEqual(len(set(re.findall(r"rank (\d) from [1-9]", output))), anew, output)
        (test.folder / "died").unlink()


class SharedBuffers(JobTest):
    def play(self, mode: str, grid: str, *flags: object, ranks: int = 3) -> None:
        shape = "--grid", grid, "--ranks-per-node", ranks, "--emulate", "false"
        self.assertEnds(self.launch(*shape, *flags, "--", self.program("shares_buffers"), mode))

    def check_replay(self, **options: object) -> None:
        output = self.assertEnds(self.launch("--grid", "2x2", "--spares", 1, "--ranks-per-node", 2, "--checkpoints",
                                             "memory", "--", self.program("shares_buffers"), "model", **options))
        self.assertEqual(output.count(f"result {RESULT}."), RANKS, output)
        self.assertEqual(len(re.findall(r"rank \d from", output)), RANKS + 2, output)

    def test_a_model_outlives_a_death(self) -> None:
        check_model(self, self.program("shares_buffers"), "model")

    def test_a_batch_with_short_and_long_shared_results_is_replayed(self) -> None:
        (self.folder / "batched").touch()
        (self.folder / "died").touch()
        self.check_replay()

    def test_a_model_in_c_outlives_a_death(self) -> None:
        check_model(self, self.program("shares_buffers_in_c"))

    def test_a_spare_replays_the_root_with_its_shared_results(self) -> None:
        """In a job with input, the spare's node then runs in another process than the root."""
        (self.folder / "died").touch()
        (self.folder / "root-dies").write_text("input")
        for source in os.devnull, self.folder / "root-dies":
            with open(source) as given:
                self.check_replay(stdin=given)
            (self.folder / "root-died").unlink()

    def test_every_kind_of_call_is_right_with_every_mix_of_buffers(self) -> None:
        self.play("kinds", "1x2")

    def test_they_are_right_with_one_rank_a_node(self) -> None:
        self.play("kinds", "1x3", ranks=1)

    def test_they_are_right_on_one_node_whose_short_calls_meet(self) -> None:
        self.play("kinds", "1x1", ranks=2)

    def test_what_cannot_be_right_is_refused_on_all_ranks(self) -> None:
        self.play("refusals", "1x3", "--checkpoints", "memory", ranks=2)

    def test_a_failure_zeroes_a_result_only_for_ranks_that_have_called(self) -> None:
        self.play("slow-reader", "1x2")

    def test_absent_ranks_blocks_stay_zero_after_a_failure(self) -> None:
        job = self.ranks([self.program("shares_buffers"), "absent"], "1x3", ranks_per_node=2, emulate="false").start()
        self.assertTrue(job.all_say((0, 1, 4, 5), "passed"), job.output())

    def test_a_stopped_node_never_touches_buffers_that_were_taken_back(self) -> None:
        job = self.ranks([self.program("shares_buffers"), "stopped-leader"], "1x1", ranks_per_node=2).start()
        self.assertEnds(job[1])
        self.assertEnds(job[0])

    def test_a_node_holds_a_result_once_until_its_last_rank_frees_it(self) -> None:
        self.play("memory", "1x1", ranks=4)


class SharedBuffersInFortran(FortranTest):
    def test_a_model_outlives_a_death(self) -> None:
        check_model(self, self.compile(PROGRAMS / "shares_buffers.f90", "-O2"))


class SharedBuffersInPython(JobTest):
    @unsanitized
    def test_a_model_outlives_a_death(self) -> None:
        if not (BUILD / "python/gridcast").exists():
            self.skipTest("the Python package is not part of this build")
        check_model(self, sys.executable, SOURCE / "tests/jobs/python/shares_buffers.py")


WORKLOAD = """
name = "shared"
seed = 3
timesteps = 4
shared_buffers = true
grid = {shape = "2x3", ranks_per_node = 2, spares = 1}
checkpoint = {bytes = "100kB", replay = true}
step = [{op = "broadcast", bytes = "SIZE", root = "rotate"}, {op = "allgather", bytes = "SIZE", skew = 1.0},
        {op = "allreduce", bytes = "SIZE"}, {op = "gather", bytes = "SIZE"}]
fault = [{kind = "kill", timestep = 2, after = "5ms", nodes = [1]}]
"""


class AWorkloadWithSharedBuffers(JobTest):
    def run_with(self, text: str, *flags: str) -> list[object]:
        """Its digests."""
        (self.folder / "shared.toml").write_text(text)
        self.assertEnds(self.spawn(GRIDCAST, "bench", "shared.toml", "--json", "result.json", *flags))
        result = json.loads((self.folder / "result.json").read_text())
        self.assertEqual(len(result["takeovers"]), 0 if "--no-faults" in flags else 1)
        return [step["digest"] for timestep in result["timesteps"] for step in timestep["steps"][:3]]

    def test_has_the_bits_of_private_ones_through_a_death(self) -> None:
        shared = WORKLOAD.replace("SIZE", "1MB")
        wanted = self.run_with(shared.replace("shared_buffers = true", ""), "--simulate", "--no-faults")
        self.assertNotIn(None, wanted)
        self.assertEqual(self.run_with(shared), wanted)
        self.assertEqual(self.run_with(shared, "--simulate"), wanted)

    @unsanitized
    def test_is_simulated_where_its_bytes_do_not_fit(self) -> None:
        self.assertIn(None, self.run_with(WORKLOAD.replace("SIZE", "400MB"), "--simulate"))


if __name__ == "__main__":
    main()
