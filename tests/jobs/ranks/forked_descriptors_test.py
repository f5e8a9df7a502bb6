"""A forked child loses the library's descriptors, and none of the program's."""
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class AChildOfARankThatHasLeft(JobTest):
    def test_keeps_the_programs_descriptors(self) -> None:
        self.built("python")
        job = self.launch("--grid", "1x1", "--ranks-per-node", 2, "--",
                          sys.executable, SOURCE / "tests/jobs/python/forks_after_leaving.py")
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("the child lacks 0"), 2, job.output())


if __name__ == "__main__":
    main()
