"""A process that was stopped and replaced never writes over its replacement's results."""
import os
import re
import signal

from harness import GRIDCAST, JobTest, Process, known_issue, main, symptom, wait_until

JOB = "--grid", "2x3", "--spares", "column", "--checkpoints", "memory"


class AReplacedProcess(JobTest):
    def results(self) -> list[str]:
        return [(self.folder / f"result-{rank}").read_text() for rank in range(4)]

    def lingering_job(self) -> Process:
        job = self.launch(*JOB, "--", self.program("writes_its_result"), "lingers")
        job.must_say("all have written")
        return job

    def test_is_not_woken_when_the_job_finishes(self) -> None:
        self.assertEnds(self.launch(*JOB, "--", self.program("writes_its_result")))
        self.assertEqual(self.results(), 4 * ["3"])

    def test_is_not_woken_though_its_replacement_is_on_another_machine(self) -> None:
        flags = "--grid", "3x2", "--spares", "row", "--checkpoints", "memory"
        for job in [self.launch(*flags, *self.cluster(at, 3), "--", self.program("writes_its_result"))
                    for at in range(3)]:
            self.assertEnds(job)
        self.assertEqual(self.results(), 4 * ["3"])

    def test_is_not_woken_by_a_stop(self) -> None:
        job = self.launch(*JOB, "--", "sh", "-c", 'trap "" TERM; exec "$0" lingers', self.program("writes_its_result"))
        job.must_say("all have written")
        self.assertEnds(self.spawn(GRIDCAST, "status"))
        job.signal(signal.SIGTERM)
        job.must_say("from SIGTERM to end")
        (self.folder / "go").touch()
        self.assertIsNotNone(job.exit_code())
        self.assertEqual(self.results(), 4 * ["3"])

    def test_that_hears_of_its_eviction_between_calls_comes_back_as_a_spare(self) -> None:
        job = self.launch(*JOB, "--", self.program("writes_its_result"), "lingers", "dawdles")
        job.must_say("all have written")
        os.kill(int(re.findall(r"process (\d+) stops", job.output())[0]), signal.SIGCONT)
        self.assertTrue(job.says("is being restarted as a spare"), job.output())

    @known_issue("lost data",
                 trigger="A process stands still until a spare has replaced it, and then wakes in mid-job.",
                 effect="It runs on until its next call, and can write over a result of its replacement's.",
                 way_round="Write each step's result under a name of the process's own, and then rename it to the "
                           "step's name.")
    def test_that_wakes_by_itself_writes_nothing(self) -> None:
        job = self.lingering_job()
        os.kill(int(re.findall(r"process (\d+) stops", job.output())[0]), signal.SIGCONT)
        wait_until(lambda: "is being restarted" in job.output(), "its end")
        (self.folder / "go").touch()
        self.assertEnds(job)
        with symptom(r"\['3', '2', '3', '3'\]"):
            self.assertEqual(self.results(), 4 * ["3"])


if __name__ == "__main__":
    main()
