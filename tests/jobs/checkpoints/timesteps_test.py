"""begin_timestep() in each language, on real processes, through a death, a stop and a move."""
import os
import re
import signal
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import GRIDCAST, PATIENCE, SOURCE, JobTest, Process, main, unsanitized, within


def result_without_gridcast() -> int:
    values = list(range(4))
    for step in range(12):
        values = [(3 * value + sum(values) + step) % 100003 for value in values]
    return values[0]


def said(word: str, output: str) -> list[int]:
    return [int(number) for number in re.findall(rf"\b{word} (\d+)\.$", output, re.MULTILINE)]


class Model:
    """Node 1 has a rank, and nodes 2 and 5 are spares."""

    def __init__(self, test: JobTest, *command: object) -> None:
        self.test, self.command = test, command

    def start(self, *flags: object) -> Process:
        return self.test.launch("--grid", "2x3", "--spares", "column", "--state", "state", *flags, "--",
                                "sh", "-c", 'echo $$ > "pid-$GRIDCAST_PROCESS"; exec "$@"', "sh", *self.command)

    def start_and_hold(self, *flags: object) -> Process:
        (self.test.folder / "hold").touch()
        job = self.start(*flags)
        job.must_say("holds 6.")
        return job

    def release(self, job: Process, code: int = 0) -> str:
        (self.test.folder / "hold").unlink(missing_ok=True)
        output = str(self.test.assertEnds(job, code))
        self.test.assertEqual(said("result", output), [] if code else [result_without_gridcast()], output)
        return output

    def signal_node_1(self, number: int) -> None:
        os.kill(int((self.test.folder / "pid-1").read_text()), number)

    def goes_back_to_its_last_save_after_a_death(self) -> None:
        job = self.start_and_hold("--checkpoints", "memory", "--save-every", 4)
        saves = said("saved", job.output())
        self.signal_node_1(signal.SIGKILL)
        output = self.release(job)
        self.test.assertEqual(said("from", output), [0, saves[-1]], output)
        saves = [0, *said("saved", output), 12]
        self.test.assertLessEqual(max(later - earlier for earlier, later in zip(saves, saves[1:])), 4, output)
        self.test.assertIn(2, said("refused", output))

    def replays_a_death_if_all_timesteps_are_declared(self) -> None:
        (self.test.folder / "declare").touch()
        job = self.start_and_hold("--checkpoints", "memory", "--save-every", 4)
        self.signal_node_1(signal.SIGKILL)
        output = self.release(job)
        (self.test.folder / "declare").unlink()
        self.test.assertEqual(said("from", output), [0], output)
        self.test.assertIn("takes over rank 1", output)

    def stops_and_resumes_at_the_next_timestep(self) -> None:
        flags = "--checkpoints", "disk", "--checkpoint-folder", "sea", "--stop-signal", "USR1"
        job = self.start_and_hold(*flags)
        self.signal_node_1(signal.SIGUSR1)
        self.test.assertEqual(said("saved", self.release(job, 75))[-1], 6)
        self.test.assertEqual(said("from", self.release(self.start(*flags))), [6])

    def moves_a_rank_at_the_next_timestep(self) -> None:
        job = self.start_and_hold("--checkpoints", "memory")
        self.test.assertEnds(self.test.spawn(GRIDCAST, "retire", 1, "state"))
        status = GRIDCAST, "status", "--patience", "300ms", "state"
        self.test.assertTrue(within(PATIENCE, lambda: "Next save" in self.test.assertEnds(self.test.spawn(*status))))
        output = self.release(job)
        self.test.assertEqual((said("from", output), 6 in said("saved", output)), ([0], True), output)
        self.test.assertIn("node 1 has retired", output)
        self.test.assertNotIn("go back", output)

    def outlives_all(self) -> None:
        self.goes_back_to_its_last_save_after_a_death()
        self.replays_a_death_if_all_timesteps_are_declared()
        self.stops_and_resumes_at_the_next_timestep()
        self.moves_a_rank_at_the_next_timestep()


class Timesteps(JobTest):
    def test_outlive_a_death_a_stop_and_a_move_in_cpp(self) -> None:
        Model(self, self.program("timesteps")).outlives_all()

    def test_outlive_a_death_a_stop_and_a_move_in_c(self) -> None:
        Model(self, self.program("timesteps_in_c")).outlives_all()

    @unsanitized
    def test_outlive_a_death_a_stop_and_a_move_in_python(self) -> None:
        self.built("python")
        Model(self, sys.executable, SOURCE / "tests/jobs/python/timesteps.py").outlives_all()

    def test_are_all_saved_if_the_window_has_room(self) -> None:
        model = Model(self, self.program("timesteps"))
        output = model.release(model.start("--checkpoints", "memory", "--timestep-window", "600s"))
        self.assertEqual(said("saved", output), list(range(12)))

    def test_read_no_state_beside_another_thread_unless_a_save_is_due(self) -> None:
        job = self.launch("--grid", "2x2", "--checkpoints", "memory", "--save-every", 4, "--",
                          self.program("unread_state"))
        self.assertEqual(said("saved", self.assertEnds(job)), [0, 4, 8])

    @unsanitized
    def test_read_no_state_in_python_unless_a_save_is_due(self) -> None:
        self.built("python")
        job = self.launch("--grid", "2x2", "--checkpoints", "memory", "--save-every", 4, "--",
                          sys.executable, SOURCE / "tests/jobs/python/unread_state.py")
        self.assertEqual(said("saved", self.assertEnds(job)), [0, 4, 8])

    def test_refuse_settings_that_make_no_sense(self) -> None:
        for flags, why in ((("--save-every", 0), "at least 1"), (("--timestep-window", "0s"), "under 1ms")):
            self.assertIn(why, self.assertEnds(self.launch("--checkpoints", "memory", *flags, "--", "true"), 2))


@unsanitized
class FortranTimesteps(FortranTest):
    def test_outlive_a_death_a_stop_and_a_move(self) -> None:
        Model(self, self.compile(PROGRAMS / "timesteps.f90")).outlives_all()


if __name__ == "__main__":
    main()
