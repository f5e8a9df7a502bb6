"""Checkpoints, on real processes."""
import re
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import BUILD, SOURCE, JobTest, main, unsanitized


class Checkpoints(JobTest):
    """With one rank a node, ranks 0 to 11 lie in four rows of three."""

    def run_model(self, *faults: str, flags: tuple[object, ...] = ("--spares", "column")) -> str:
        def run(*faults: str) -> str:
            return str(self.assertEnds(self.launch("--grid", "4x4", "--checkpoints", "memory", *flags, "--",
                                                   self.program("saves_and_restores"), 40, 50000, *faults)))

        disturbed = run(*faults)
        (self.folder / "history").write_text(disturbed)
        self.assertIn("restore_needed", self.assertEnds(self.spawn(BUILD / "check-history", "history")))
        digests = [sorted(re.findall(r"rank \d+ ends with \d+", output)) for output in (disturbed, run())]
        self.assertGreaterEqual(len(digests[0]), 12)
        self.assertEqual(digests[0], digests[1], disturbed)
        return disturbed

    def test_deaths_cost_only_the_timesteps_since_the_last_save(self) -> None:
        output = self.run_model("7:9", "23:16", flags=("--spares", "column", "--ranks-per-node", 2))
        self.assertEqual(re.findall(r"restored step (\d+)", output), ["5", "20"])

    def test_a_checkpoint_outlives_a_whole_row(self) -> None:
        self.assertIn("restored step 10", self.run_model("12:3,4,5"))

    def test_a_checkpoint_outlives_a_whole_column(self) -> None:
        self.assertIn("restored step 15", self.run_model("17:1,4,7,10"))

    def test_a_checkpoint_outlives_a_rack_that_a_setting_names(self) -> None:
        # Without the setting, rank 4 keeps the copy of rank 0.
        flags = ("--spares", "column", "--racks", "2x2")
        self.assertIn("restored step 10", self.run_model("12:0,1,3,4", flags=flags))

    def test_a_job_without_spares_waits_for_a_restart_and_restores(self) -> None:
        self.assertIn("restored step 10", self.run_model("12:5", flags=("--restarts", 1, "--emulate=off")))

    def test_a_job_that_nothing_can_make_whole_is_ended(self) -> None:
        job = self.launch("--grid", "2x3", "--checkpoints", "memory", "--isolation-timeout", "4s", "--",
                          self.program("saves_and_restores"), 40, 10, "7:4")
        self.assertIn("nothing here restarts a node", self.assertEnds(job, 137))

    def test_a_node_that_is_declared_dead_needs_a_spare(self) -> None:
        job = self.launch("--grid", "2x3", "--checkpoints", "memory", "--dead", "1", "--", "true")
        self.assertIn("needs every rank", self.assertEnds(job, 2))

    def check_binding(self, *command: object) -> None:
        job = self.launch("--grid", "2x3", "--spares", 1, "--checkpoints", "memory", "--", *command)
        self.assertEqual(self.assertEnds(job).count("passed"), 5)
        self.assertNotRegex(job.output(), "never checked.*must restore")

    def test_a_folder_that_nothing_is_saved_to_draws_a_warning(self) -> None:
        for where, warnings in ("memory", 1), ("disk", 0):
            job = self.launch("--checkpoints", where, "--checkpoint-folder", "sea", "--", "true")
            self.assertEqual(self.assertEnds(job).count("nothing is saved in sea"), warnings)

    def test_a_disk_needs_a_folder(self) -> None:
        job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--", self.program("saves_and_restores"), 1, 1)
        self.assertIn("needs the setting `checkpoint-folder`", self.assertEnds(job, 134))  # An uncaught JoinError.

    def check_that_it_counts_its_runs_on_disk(self, *command: object) -> None:
        for runs in 1, 2, 3:
            job = self.launch("--grid", "2x2", "--ranks-per-node", 2, "--checkpoints", "disk",
                              "--checkpoint-folder", "a b", "--", *command)
            self.assertEqual(self.assertEnds(job).count(f"run {runs}"), 8, job.output())

    def test_a_c_program_goes_on_from_disk(self) -> None:
        self.check_that_it_counts_its_runs_on_disk(self.program("counts_its_runs"))

    @unsanitized
    def test_a_python_program_goes_on_from_disk(self) -> None:
        self.built("python")
        self.check_that_it_counts_its_runs_on_disk(sys.executable, SOURCE / "tests/jobs/python/counts_its_runs.py")

    @unsanitized
    def test_checkpoints_with_and_without_dtypes_serve_each_other(self) -> None:
        self.built("python")
        in_c = [self.program("counts_its_runs")]
        in_python = [sys.executable, SOURCE / "tests/jobs/python/goes_on_from_c.py"]
        for runs, command in enumerate([in_c, in_python, in_c], 1):
            job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "runs",
                              "--", *command)
            self.assertEqual(self.assertEnds(job).count(f"run {runs}"), 2, job.output())

    @unsanitized
    def test_in_c_a_save_without_memory_is_refused_and_the_last_one_stands(self) -> None:
        self.check_binding(self.program("saves_in_c"))

    @unsanitized
    def test_a_python_program_restores_after_a_takeover(self) -> None:
        self.built("python")
        self.check_binding(sys.executable, SOURCE / "tests/jobs/python/saves.py")


class CheckpointsInFortran(FortranTest):
    def test_a_fortran_program_restores_after_a_takeover(self) -> None:
        for job in self.jobs(PROGRAMS / "saves.f90", grid="2x3", spares=1, checkpoints="memory"):
            self.assertEqual(self.assertEnds(job).count("passed"), 5)

    def test_a_fortran_program_goes_on_from_disk(self) -> None:
        runs = 0
        for _ in range(2):
            for job in self.jobs(PROGRAMS / "counts_its_runs.f90", grid="2x2", checkpoints="disk",
                                 **{"checkpoint-folder": "runs"}):
                runs += 1
                self.assertEqual(self.assertEnds(job).count(f"run {runs}"), 4, job.output())


if __name__ == "__main__":
    main()
