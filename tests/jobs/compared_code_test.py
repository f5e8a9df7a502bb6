"""Where the comparison of modules and tables lets a mixture through, or ends the wrong ranks."""

import sys

from harness import SOURCE, JobTest, Process, main, unsanitized, wait_until

REFUSAL = "different builds"


@unsanitized
class ComparedModules(JobTest):
    def output_of(self, case: str, gain: int, last_word: str) -> str:
        self.built("python")
        (self.folder / "physics.py").write_text("GAIN = 1\n")
        job = self.launch("--grid", "3x1", *(("--restarts", 1, "--checkpoints", "memory") * (last_word == "finished")),
                          "--", sys.executable, SOURCE / "tests/jobs/python/loads_its_physics.py", case, gain)
        wait_until(lambda: last_word in job.output() or REFUSAL in job.output(), "a result or a refusal")
        return job.output()

    def test_a_reload_on_one_rank_gives_no_mixture(self) -> None:
        self.assertNotIn("the sum is 9", self.output_of("one reloads", 7, "the sum is"))

    def test_a_module_loaded_by_its_path_gives_no_mixture(self) -> None:
        self.assertNotIn("the sum is 9", self.output_of("path", 7, "the sum is"))

    def test_a_newcomer_with_an_edit_kills_no_survivor(self) -> None:
        self.assertNotRegex(self.output_of("survivors compute", 7, "finished"), "rank [02] ends, because it and")

    def test_a_newcomer_with_no_edit_may_call_first(self) -> None:
        self.assertNotIn(REFUSAL, self.output_of("survivors compute", 1, "finished"))

    def test_a_newcomer_may_have_what_all_have_reloaded(self) -> None:
        self.assertNotIn(REFUSAL, self.output_of("all reload", 7, "finished"))

    def test_a_wrapper_may_copy_the_script_and_exec_it(self) -> None:
        self.built("python")
        (self.folder / "source.py").write_text("import gridcast\nwith gridcast.join() as world:\n    world.barrier()\n")
        wrapper = 'sleep 0.1; flock lock cp -u source.py model.py; exec "$0" model.py'
        self.assertEnds(self.launch("--grid", "3x1", "--", "sh", "-c", wrapper, sys.executable))


@unsanitized
class AReload(JobTest):
    def job_of(self, case: str, grid: str = "2x2", ranks_per_node: int = 1) -> Process:
        self.built("python")
        (self.folder / "physics.py").write_text("GAIN = 1\n")
        return self.launch("--grid", grid, "--ranks-per-node", ranks_per_node, "--",
                           sys.executable, SOURCE / "tests/jobs/python/reloads_its_physics.py", case)

    def assert_is_refused(self, job: Process) -> None:
        wait_until(lambda: "the sum is" in job.output() or REFUSAL in job.output(), "a result or a refusal")
        self.assertNotIn("the sum is", job.output())

    def test_on_one_rank_is_refused_within_a_node(self) -> None:
        self.assert_is_refused(self.job_of("one", "1x1", 4))

    def test_on_one_rank_is_refused_in_a_batch(self) -> None:
        self.assert_is_refused(self.job_of("one before a batch"))

    def test_may_be_made_in_turn(self) -> None:
        self.assertEnds(self.job_of("in turn"))

    def test_may_be_made_team_by_team(self) -> None:
        self.assertEnds(self.job_of("teams", "2x1", 2))

    def test_may_overtake_an_open_request(self) -> None:
        self.assertEnds(self.job_of("request"))

    def test_may_be_of_a_module_that_only_one_rank_has(self) -> None:
        self.assertEnds(self.job_of("alone"))

    def test_is_not_made_by_asking_the_finders(self) -> None:
        self.assertEnds(self.job_of("asks"))


class ComparedTables(JobTest):
    def test_all_members_of_an_iterable_struct_count(self) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("iterable_table"))
        job.must_say("[1] got")
        self.assertNotIn("got none", job.output())


if __name__ == "__main__":
    main()
