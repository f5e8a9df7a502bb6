"""Ranks that restore before any call has told them of a death, and find no checkpoint."""
from harness import CannotRun, JobTest, known_issue, main


class StartingOverUnasked(JobTest):
    # journal/bugs/death-is-told-again-after-starting-over.md
    @known_issue(
        "delay",
        trigger="A program restores before any call has told it of a death, and gets `no_checkpoint`. "
                "Further calls give `restore_needed`, and it starts over.",
        effect="Its next call gives `restore_needed` once more, on all ranks.",
        way_round="Restore, as after any `restore_needed`.")
    def test_tells_of_the_death_only_once(self) -> None:
        job = self.spawn(self.program("starts_over_unasked"))
        if job.exit_code() != 0 or job.output().count("no_checkpoint none ") != 9:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("no_checkpoint none none\n"), 9, job.output())


if __name__ == "__main__":
    main()
