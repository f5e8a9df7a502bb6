"""Python's wrong arguments to a save, a restore or a flush."""
import sys

from harness import SOURCE, JobTest, main, unsanitized


@unsanitized
class PythonCheckpointArguments(JobTest):
    # journal/bugs/python-wrong-checkpoint-argument-evicts.md
    def test_that_are_wrong_are_refused_on_all_ranks(self) -> None:
        self.built("python")
        job = self.launch("--grid", "1x3", "--checkpoints", "memory", "--fail-fast", "--",
                          sys.executable, SOURCE / "tests/jobs/python/wrong_checkpoint_arguments.py")
        job.must_say("saved")
        self.assertEqual(self.assertEnds(job).count("refused for [1]"), 3 * 4)


if __name__ == "__main__":
    main()
