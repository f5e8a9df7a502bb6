"""A named run of the ocean outlives a bad state, two lost neighbours and a smaller grid, with the same bits."""
import re
import shutil
import sys

from harness import GRIDCAST, SOURCE, JobTest, Process, main, unsanitized, wait_until

BASIN = "40x48"


class TheOcean(JobTest):
    machines, name = 5, "sea"

    def disks(self) -> list[str]:
        return [f"disk-{machine}/{self.name}" for machine in range(self.machines)]

    def on(self, machine: int, verb: str, *words: object) -> Process:
        return self.spawn(GRIDCAST, verb, "--job-name", self.name, "--grid", f"{self.machines}x2",
                          "--checkpoint-folder", self.disks()[machine], *self.cluster(machine, self.machines), *words)

    def go(self, words: tuple[object, ...], *creation: object, disks: int = 1) -> list[Process]:
        """Creates the run on so many disks, and resumes it on all."""
        for machine in range(disks):
            self.assertEnds(self.on(machine, "create", *creation, *words))
        return [self.on(machine, "resume", *words) for machine in range(self.machines)]

    def ending(self, machines: list[Process]) -> str:
        return "".join(self.assertEnds(machine) for machine in machines)

    def steps_in(self, *folders: str) -> dict[int, str]:
        listing = self.spawn(GRIDCAST, "checkpoints", *folders)
        listing.exit_code()
        return {int(step): name for name, step in re.findall(r"^(\S+): .*step=(\d+)", listing.output(), re.MULTILINE)}

    def ocean(self, steps: int, *start: object) -> tuple[object, ...]:
        return "--", self.built("examples/ocean_model"), *start, "pictures", steps, BASIN

    @unsanitized
    def test_outlives_a_bad_state_two_lost_neighbours_and_a_smaller_grid(self) -> None:
        self.built("python")
        self.ending(self.go(("--keep-interval", "0s", *self.ocean(30))))
        blows_up = "--", sys.executable, SOURCE / "tests/jobs/python/blows_up.py", *self.disks()
        self.ending(self.go(blows_up, "--from-checkpoint", disks=5))
        self.assertRegex(self.ending(self.go(self.ocean(40), "--from-checkpoint", disks=5)), "step 40: variance -?nan")

        endless = "--archive", "archive", "--archive-interval", "0s", *self.ocean(10**6)
        running = self.go(endless, "--from-checkpoint", "--source", self.steps_in(*self.disks())[30], disks=5)
        running[0].must_say("starting from step 30\n")
        wait_until(lambda: max(self.steps_in("archive"), default=0) > 30, "a later step in the archive")

        for machine in running:
            machine.end()
        for lost in 1, 2:
            shutil.rmtree(self.folder / f"disk-{lost}")
        archived, self.name = max(self.steps_in("archive")), "sea-2"
        source = "--source", "archive", "--source", self.steps_in("archive")[archived]
        output = self.ending(self.go(self.ocean(archived + 10), "--from-checkpoint", *source))
        self.assertIn(f"starting from step {archived}\n", output)

        self.assertEnds(self.spawn(GRIDCAST, "checkpoints", *self.disks(), "--copy-to", "copy"))
        self.machines, self.name, last = 3, "sea-3", archived + 20
        output = self.ending(self.go(self.ocean(last, "--from", "copy", "5x2")))
        self.assertIn(f"starting from step {archived + 10}\n", output)
        calm = self.assertEnds(self.launch("--grid", "1x1", "--checkpoints", "memory", *self.ocean(last)))
        self.assertIn(re.findall(rf"step {last}: variance .*\n", calm)[0], output)

    def test_refuses_to_go_on_from_other_tiles_than_those_that_were_saved(self) -> None:
        ocean = self.built("examples/ocean_model")
        self.assertEnds(self.launch("--grid", "2x3", "--", ocean, "old", 5, "48x48"))
        for tiles, why in ("3x2", "has other tiles"), ("2x2", "has 6 tiles"):
            job = self.launch("--grid", "1x2", "--", ocean, "--from", "old", tiles, "new", 10, "48x48")
            self.assertIn(why, self.assertEnds(job, 2))


if __name__ == "__main__":
    main()
