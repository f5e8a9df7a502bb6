"""What the operator's tools say of a job that is in trouble, and of bad input."""

import json
import os
import re
import signal
import time

from harness import BUILD, GRIDCAST, SOURCE, main, unsanitized, wait_until
from steered_run import SteeredRun


class Monitoring(SteeredRun):
    def nodes_up(self) -> int:
        """By the manual's own line."""
        line = re.findall(r"gridcast status STATE --prometheus.*", (SOURCE / "docs/observing.md").read_text())[0]
        self.spawn("sh", "-c", line, variables={"PATH": f"{BUILD}:{os.environ['PATH']}"}).exit_code()
        metrics = "".join(file.read_text() for file in self.folder.glob("gridcast.prom"))
        return len(re.findall(r"^gridcast_node_up\S* 1", metrics, re.M))

    def test_does_not_show_a_run_that_waits_for_machines_as_whole(self) -> None:
        self.plan(3)
        self.create()
        self.start(1)
        self.start(2)
        self.start(0, "--state", "STATE").must_say("confirmed 2")
        wait_until(lambda: self.nodes_up() == 3, "the first metrics")
        for at in 1, 2:
            self.signal_machine(at, signal.SIGSTOP)
        wait_until(lambda: "waiting, because" in self.machines[0].output().partition("leaves its")[2], "its wait")
        self.assertLess(self.nodes_up(), 3)

    def test_does_not_show_a_job_that_has_died_as_whole(self) -> None:
        job = self.launch("--grid", "1x2", "--state", "STATE", "--", self.program("hangs_in_a_batch"))
        wait_until(lambda: self.nodes_up() == 2, "the first metrics")
        job.end()
        wait_until(lambda: self.nodes_up() == 0, "metrics of the dead job")
        self.assertIn("gridcast_job_up{} 0", (self.folder / "gridcast.prom").read_text())
        self.assertIn('"answered": 0', self.assertEnds(self.spawn("sh", "-c", f"! {GRIDCAST} status STATE --json")))

    def test_shows_how_long_a_batch_has_been_stuck(self) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("hangs_in_a_batch"))
        wait_until(lambda: job.output().count("has made its first call") == 2, "the batch")
        time.sleep(2)
        status = json.loads(self.must_end(self.spawn(GRIDCAST, "status", "--json", "--patience", "3s")))
        self.assertGreater(status["collectives"][0]["seconds"], 1)


class TheStoryOfANamedRun(SteeredRun):
    def test_tells_why_the_last_attempt_ended(self) -> None:
        self.plan(1, "--state", "state", columns=3)
        self.under_way()
        victims = [self.process_of(rank) for rank in (0, 1)]
        for number in signal.SIGSTOP, signal.SIGKILL:
            for victim in victims:
                os.kill(victim, number)
        wait_until(lambda: "confirmed" in self.output().partition("attempt 2")[2], "the next attempt")
        self.assertIn("lost the link", self.assertEnds(self.on(0, "story", "state")))


class AMistake(SteeredRun):
    def test_in_the_key_is_named_in_a_job_with_standbys(self) -> None:
        self.plan(2, standbys=1)
        self.under_way()
        self.machines[2].end()
        self.key.write_bytes(os.urandom(32))
        self.start(2).must_say("waiting, because")
        self.assertTrue(self.machines[2].says("another key", 5), self.machines[2].output())

    @unsanitized
    def test_of_a_huge_data_file_for_a_text_is_refused_by_its_name(self) -> None:
        with open(self.folder / "ocean.dat", "wb") as sparse:
            sparse.truncate(4 << 30)
        for words in "run --settings ocean.dat -- true", "bench ocean.dat", "report ocean.dat":
            command = self.spawn("prlimit", f"--as={1 << 30}", GRIDCAST, *words.split())
            self.assertIn("ocean.dat", self.assertEnds(command, 2))


if __name__ == "__main__":
    main()
