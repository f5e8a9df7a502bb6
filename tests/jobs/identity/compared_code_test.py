"""After join(), only a newcomer's modules are compared, with those of the rank that it replaces. So are tables."""

import sys

from harness import SOURCE, JobTest, Process, main, unsanitized, wait_until

REFUSAL = "different builds"


@unsanitized
class ComparedModules(JobTest):
    def output_of(self, case: str, gain: int) -> str:
        self.built("python")
        (self.folder / "physics.py").write_text("GAIN = 1\n")
        job = self.launch("--grid", "3x1", "--restarts", 1, "--checkpoints", "memory",
                          "--", sys.executable, SOURCE / "tests/jobs/python/loads_its_physics.py", case, gain)
        wait_until(lambda: "finished" in job.output() or REFUSAL in job.output(), "a result or a refusal")
        return job.output()

    def test_a_newcomer_with_an_edit_kills_no_survivor(self) -> None:
        output = self.output_of("survivors compute", 7)
        self.assertRegex(output, f"rank 1 ends, because it and .*{REFUSAL}")
        self.assertNotRegex(output, "rank [02] ends")

    def test_a_newcomer_with_no_edit_may_call_first(self) -> None:
        self.assertNotIn(REFUSAL, self.output_of("survivors compute", 1))

    def test_a_newcomer_may_have_what_all_have_reloaded(self) -> None:
        self.assertNotIn(REFUSAL, self.output_of("all reload", 7))

    def test_a_wrapper_may_copy_the_script_and_exec_it(self) -> None:
        self.built("python")
        (self.folder / "source.py").write_text("import gridcast\nwith gridcast.join() as world:\n    world.barrier()\n")
        wrapper = 'sleep 0.1; flock lock cp -u source.py model.py; exec "$0" model.py'
        self.assertEnds(self.launch("--grid", "3x1", "--", "sh", "-c", wrapper, sys.executable))


@unsanitized
class AReloadOnOneRank(JobTest):
    def check(self, grid: str, ranks_per_node: int) -> None:
        self.built("python")
        (self.folder / "physics.py").write_text("GAIN = 1\n")
        self.assertEnds(self.launch("--grid", grid, "--ranks-per-node", ranks_per_node, "--fail-fast", "--",
                                    sys.executable, SOURCE / "tests/jobs/python/reloads_its_physics.py"))

    def test_is_its_input(self) -> None:
        self.check("2x2", 1)

    def test_is_its_input_within_a_node(self) -> None:
        self.check("1x1", 4)


@unsanitized
class ANewcomer(JobTest):
    def job_of(self, case: str, checkpoints: tuple[str, ...] = ("--checkpoints", "memory")) -> Process:
        self.built("python")
        if case != "upgrade":
            (self.folder / "physics.py").write_text("GAIN = 1\n")
        job = self.launch("--grid", "3x1", "--restarts", 1 + (case == "two deaths"), *checkpoints, "--",
                          sys.executable, SOURCE / "tests/jobs/python/is_replaced.py", case)
        wait_until(lambda: "finished" in job.output() or REFUSAL in job.output(), "a result or a refusal")
        return job

    def assert_is_refused(self, case: str) -> None:
        output = self.job_of(case).output()
        self.assertRegex(output, rf"\[1\] .*{REFUSAL} of `physics`")
        self.assertNotIn("step 4", output)

    def test_is_refused_if_it_loads_an_edit_long_after_its_restore(self) -> None:
        self.assert_is_refused("late")

    def test_is_refused_though_all_saves_were_requests(self) -> None:
        self.assert_is_refused("requests")

    def test_is_refused_though_the_last_newcomer_saved_without_the_module(self) -> None:
        self.assert_is_refused("two deaths")

    def test_is_refused_though_only_its_rank_imports_before_join(self) -> None:
        self.assert_is_refused("before join")

    def test_is_refused_though_find_spec_has_seen_both_versions(self) -> None:
        self.assert_is_refused("asks")

    def test_is_refused_though_another_rank_has_reloaded_its_version(self) -> None:
        self.assert_is_refused("rank 0 reloads")

    def test_may_have_what_only_its_rank_had_reloaded(self) -> None:
        job = self.job_of("rank 0 reloads and dies")
        self.assertEnds(job)
        self.assertIn("step 4: the sum is 9.", job.output())

    def test_is_not_bound_by_the_checkpoint_of_an_earlier_run(self) -> None:
        on_disk = ("--checkpoints", "disk", "--checkpoint-folder", "disk")
        (self.folder / "died").touch()
        self.assertEnds(self.job_of("no death", on_disk))
        job = self.job_of("upgrade", on_disk)
        self.assertEnds(job)
        self.assertIn("the upgraded sum is 21.", job.output())


class ComparedTables(JobTest):
    def test_all_members_of_an_iterable_struct_count(self) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("iterable_table"))
        job.must_say("[1] got")
        self.assertNotIn("got none", job.output())


if __name__ == "__main__":
    main()
