"""A newcomer has the Python modules that the rank before it had loaded after join()."""

import sys

from harness import SOURCE, Process, main, unsanitized, wait_until
from shares_harness import SharesTest

SCRIPT = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text()
IMPORTS = SCRIPT.replace("= GAIN", '= __import__("physics").GAIN')
REFUSAL = "different builds of `"


@unsanitized
class AModuleLoadedAfterJoin(SharesTest):
    def job_of(self, script: str, *flags: object) -> Process:
        self.built("python")
        self.replace("physics.py", "GAIN = 1\n")
        job = self.launch(*flags, "--checkpoints", "memory", "--", sys.executable, self.replace("model.py", script))
        self.must_go_on(job)
        wait_until(lambda: self.lives(1, job), "rank 1's first line")
        return job

    def check_newcomer_is_refused(self, job: Process) -> None:
        self.kill(1, job)
        wait_until(lambda: len(self.lives(1, job)) > 1, "the newcomer")
        before = self.sums(job)
        wait_until(lambda: REFUSAL in job.output() or len(self.sums(job)) > len(before) + 60, "its fate")
        self.assertIn(REFUSAL, job.output())
        self.assertEqual(set(self.sums(job)), {before[0]})

    def test_keeps_a_spare_out_if_it_was_edited(self) -> None:
        job = self.job_of(IMPORTS, "--grid", "2x2", "--spares", 1)
        self.replace("physics.py", "GAIN = 7\n")
        self.check_newcomer_is_refused(job)

    def test_keeps_a_nodes_second_rank_out_though_no_other_rank_has_it(self) -> None:
        script = IMPORTS.replace('__import__("physics").GAIN', '(__import__("physics").GAIN if world.rank == 1 else 1)')
        job = self.job_of(script, *self.grid, "--ranks-per-node", 2, "--restarts", 1)
        self.replace("physics.py", "GAIN = 7\n")
        self.check_newcomer_is_refused(job)

    def test_keeps_a_restarted_rank_out_if_it_is_a_rebuilt_library(self) -> None:
        self.replace("plugin.so", self.program("libgain_1.so").read_bytes())
        script = SCRIPT.replace("share =", '__import__("ctypes").CDLL("./plugin.so"); share =')
        job = self.job_of(script, *self.grid, "--restarts", 1)
        self.replace("plugin.so", self.program("libgain_7.so").read_bytes())
        self.check_newcomer_is_refused(job)

    def test_keeps_a_restarted_rank_out_if_it_was_edited_and_is_loaded_by_its_path(self) -> None:
        load = ('import importlib.util as util; spec = util.spec_from_file_location("physics", "physics.py"); '
                'physics = util.module_from_spec(spec); '
                'GAIN = GAIN or spec.loader.exec_module(physics) or physics.GAIN; ')
        script = SCRIPT.replace("GAIN = 1", "GAIN = None").replace("share =", load + "share =")
        job = self.job_of(script, *self.grid, "--restarts", 1)
        self.replace("physics.py", "GAIN = 700\n")
        self.check_newcomer_is_refused(job)

    def test_may_be_written_again_as_it_was(self) -> None:
        job = self.job_of(IMPORTS, *self.grid, "--restarts", 1)
        self.replace("physics.py", "GAIN = 1\n")
        self.assert_comes_back(1, job)
        self.assert_go_on(job, sums={3})

    def test_may_differ_on_purpose(self) -> None:
        job = self.job_of(IMPORTS, *self.grid, "--restarts", 1, "--programs-differ")
        self.replace("physics.py", "GAIN = 7\n")
        self.assert_comes_back(1, job)
        self.assertTrue(job.says("the sum is 9\n"))


if __name__ == "__main__":
    main()
