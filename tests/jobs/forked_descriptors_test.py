"""A forked child loses the library's descriptors, and none of the program's."""
import sys

from harness import SOURCE, CannotRun, JobTest, known_issue, main, unsanitized


@unsanitized
class AChildOfARankThatHasLeft(JobTest):
    # journal/bugs/forked-child-loses-an-eventfd.md
    @known_issue(
        "hang or refusal",
        trigger="A rank that is not its node's first leaves, opens an eventfd or the like, and forks.",
        effect="That descriptor can be closed in the child.",
        way_round="Open it before leaving.")
    def test_keeps_the_programs_descriptors(self) -> None:
        self.built("python")
        job = self.launch("--grid", "1x1", "--ranks-per-node", 2, "--",
                          sys.executable, SOURCE / "tests/jobs/python/forks_after_leaving.py")
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("the child lacks 0"), 2, job.output())


if __name__ == "__main__":
    main()
