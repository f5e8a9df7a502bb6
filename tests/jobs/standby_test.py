"""Ranks on standby, and the MPI drop-in's known issues. tests/mpi has the rest of the drop-in."""
from harness import BUILD, CannotRun, JobTest, known_issue, main


class Standby(JobTest):
    def test_a_stranger_wakes_no_rank(self):
        self.assertIn("asleep", self.assertEnds(self.spawn(self.program("stranger_calls_a_sleeper"))))


class DropIn(JobTest):
    def scene(self, name, drop_in=True):
        variables = ["GRIDCAST_GRID=2x2", "GRIDCAST_PLACEMENT=nodes"]
        if drop_in:
            variables.append(f"LD_PRELOAD={BUILD}/libgridcast_openmpi.so")
        job = self.spawn("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
                         "--mca", "mpi_yield_when_idle", 1, "-n", 4, "env", *variables,
                         self.built("tests/scenes_openmpi"), name)
        # Its ranks are in groups of their own, so it must end them itself.
        self.addCleanup(lambda: (job.popen.terminate(), job.exit_code(30)))
        return job

    @known_issue
    def test_a_destructor_may_wait_for_another_threads_long_sum(self):
        host = self.scene("worker_at_exit", drop_in=False)
        if host.exit_code() != 0:
            raise CannotRun(host.output())
        self.assertEnds(self.scene("worker_at_exit"))

    def assertNoHang(self, name):
        job = self.scene(name)
        job.must_say("calling")
        self.assertTrue(job.says("the call failed", 10), job.output())

    @known_issue
    def test_a_long_sum_fails_if_the_others_make_a_short_one(self):
        self.assertNoHang("one_long_sum")

    @known_issue
    def test_a_new_communicators_first_sum_fails_if_a_rank_finalizes_instead(self):
        self.assertNoHang("first_sum_on_a_copy_meets_finalize")


if __name__ == "__main__":
    main()
