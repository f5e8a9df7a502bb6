"""A rank's lines outlive its crash, however many ranks its machine has."""

from harness import CannotRun, JobTest, known_issue, main, symptom


class ACrash(JobTest):
    # journal/measurements/verdicts-on-known-limits.md
    @known_issue(
        "lost data",
        trigger="A rank after its machine's first 256 crashes.",
        effect="What it has printed and not flushed is lost, since it writes to a pipe.",
        way_round="Flush each line, or run the program under `stdbuf -oL`.",
    )
    def test_loses_no_line_of_a_machines_last_rank(self) -> None:
        script = 'case $GRIDCAST_RANK in 0|259) "$0";; esac; true'
        program = self.program("prints_and_crashes")
        job = self.launch("--grid", "2x2", "--ranks-per-node", 65, "--", "sh", "-c", script, program)
        if job.exit_code() != 0 or "[0] last words" not in job.output():
            raise CannotRun(job.output())
        with symptom("not found in"):
            self.assertIn("[259] last words", job.output())


if __name__ == "__main__":
    main()
