"""The library's threads must not pass for the program's, nor the program's for the library's."""
import shutil

from harness import CannotRun, JobTest, Process, main, wait_until


def output_of(job: Process) -> str:
    if job.exit_code() != 0:
        raise CannotRun(job.output())
    return job.output()


class ProgramThreads(JobTest):
    def sum_beside_an_exception(self, name: str) -> None:
        program = shutil.copy(self.program("program_threads"), self.folder / name)
        output = output_of(self.launch("--grid", "1x2", "--", program, "exception"))
        self.assertEqual(output.count("the least sum is 2\n"), 2, output)

    def test_an_exception_on_one_spoils_no_sum(self) -> None:
        self.sum_beside_an_exception("model")

    def test_whatever_the_programs_name(self) -> None:
        self.sum_beside_an_exception("gridcast-model")

    def test_a_disks_thread_is_none_of_them(self) -> None:
        job = self.launch("--grid", "2x2", "--emulate", "off", "--checkpoints", "disk", "--checkpoint-folder", "disk",
                          "--", self.program("program_threads"), "team",
                          variables={"OMP_NUM_THREADS": "2", "OMP_DYNAMIC": "false", "OMP_WAIT_POLICY": "passive"})
        self.assertNotIn("in a program with several threads", output_of(job))
        if job.output().count("succeeded") != 4:
            raise CannotRun(job.output())

    def test_a_rank_ends_with_the_last_of_them(self) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("program_threads"), "pthread_exit")
        wait_until(lambda: job.output().count("has left") == 2, "the ranks to leave")
        self.assertEnds(job, seconds=15)

    def test_a_rank_outlives_its_main_one_and_then_leaves(self) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("program_threads"), "outlives")
        self.assertEqual(self.assertEnds(job).count("has met the others"), 2)


if __name__ == "__main__":
    main()
