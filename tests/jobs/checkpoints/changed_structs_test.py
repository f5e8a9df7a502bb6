"""A restore gives each value back to its own variable, or is refused."""

from harness import CannotRun, JobTest, known_issue, main, symptom


class AChangedStruct(JobTest):
    # journal/measurements/verdicts-on-known-limits.md
    @known_issue(
        "wrong result",
        cause="program",
        trigger="A state's layout changes where a restore cannot see it: a type in C, a struct's members, or a flat "
        "buffer's shape. Or a message is received as another type.",
        effect="The bytes are misread as a success.",
        way_round="Give a part a new name when its layout changes, and each type of message its own tag.",
    )
    def test_is_not_restored_into_the_wrong_members(self) -> None:
        job = self.launch("--grid", "1x2", "--checkpoints", "memory", "--", self.program("restores_a_struct"))
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        with symptom("the salt is 4"):
            self.assertRegex(job.output(), "it is refused|the salt is 35")


if __name__ == "__main__":
    main()
