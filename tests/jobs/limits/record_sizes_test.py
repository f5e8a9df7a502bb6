"""A spare holds no more than `record-size`, and that is room enough for any timestep that fits it."""

import re
from pathlib import Path

from harness import CannotRun, JobTest, known_issue, main, symptom, unsanitized

# journal/bugs/a-spare-passes-its-record-size.md
passes_its_size = known_issue(
    "memory",
    trigger="A replayable timestep has a result that is longer than `record-size`, or very many short ones.",
    effect="A spare takes in all of the long one, and keeps about 350 bytes beside each short one that it does not "
    "count. It can hold ten times `record-size`, or more.",
    way_round="Leave spares that room, or do not declare such timesteps replayable.",
)


class ASparesRecord(JobTest):
    def simulate(self, load: str) -> str:
        job = self.spawn(self.program("record_loads"), load)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return job.output().strip()

    def growth(self, count: int, size: int) -> int:
        """Of the spare's peak memory, with a record of 10 MB."""
        for name in "go", "measured":
            (self.folder / name).unlink(missing_ok=True)
        job = self.launch(
            *("--grid", "1x3", "--spares", 1, "--checkpoints", "memory", "--emulate=false", "--record-size", "10MB"),
            *("--suspicion-timeout", "300s", "--", self.program("long_recorded_result"), count, size),
        )
        job.must_say("process 2 is")
        job.must_say("begun")
        status = Path("/proc", re.findall(r"process 2 is (\d+)", job.output())[0], "status")

        def peak() -> int:
            return int(re.findall(r"VmHWM:\s+(\d+) kB", status.read_text())[0]) << 10

        before = peak()
        (self.folder / "go").touch()
        job.must_say("sent")
        growth = peak() - before
        (self.folder / "measured").touch()
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return growth

    @unsanitized
    @passes_its_size
    def test_bounds_one_result_that_can_never_fit(self) -> None:
        if self.growth(24, 5_000_000) > 60_000_000:
            raise CannotRun("the same bytes take as much in shorter results")
        growth = self.growth(1, 120_000_000)
        with symptom("not less than"):
            self.assertLess(growth, 60_000_000)

    @unsanitized
    @passes_its_size
    def test_bounds_many_short_results(self) -> None:
        if float(self.simulate("long")) > 1:
            raise CannotRun("even long results take more than the record")
        records = float(self.simulate("short"))
        with symptom("times the record"):
            self.assertLess(records, 1.15, "times the record")

    # journal/bugs/an-uneven-timestep-overflows-the-record.md
    @known_issue(
        "delay",
        trigger="Every so often a replayable timestep shares far more than the others, though less than `record-size`.",
        effect="No save comes before it, so it overflows the record, and a death in it sends all ranks back.",
        way_round="Call `save()` before such a timestep.",
    )
    def test_has_room_for_a_long_timestep_that_recurs(self) -> None:
        if self.simulate("even") != "replayed":
            raise CannotRun("a death is not replayed even if all timesteps are long")
        with symptom("^'went back' != "):
            self.assertEqual(self.simulate("uneven"), "replayed")


if __name__ == "__main__":
    main()
