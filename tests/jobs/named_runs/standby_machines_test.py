"""Machines that wait, and take the place of one that is lost."""
import json
import os
import signal
import threading
import time
from pathlib import Path
from typing import Any

from harness import GRIDCAST, PATIENCE, JobTest, Process, main, unsanitized, wait_until, within


class Pool(JobTest):
    """Each place is a row of three nodes, of which the last is a spare."""

    places = 3
    standbys = 1
    ranks_in_all = 6
    spares = "column"

    def host(self, number: int) -> str:
        return f"{self.network}.{number + 1}"

    def flags(self, number: int) -> list[object]:
        standby = ",".join(self.host(self.places + at) for at in range(self.standbys))
        return [*self.cluster(number, self.places), "--standby", standby, "--state", f"state-{number}"]

    def boot(self, number: int, *flags: object) -> Process:
        return self.launch("--grid", f"{self.places}x3", "--spares", self.spares, "--checkpoints", "memory",
                           "--transport", "tcp", *self.flags(number), *flags, "--", self.program("saves_until_told"))

    def begin(self) -> None:
        self.machines = [self.boot(number) for number in range(self.places + self.standbys)]
        self.machines[0].must_say("is in process")
        for machine in self.machines[self.places:]:
            machine.must_say("stands by")

    def status(self, number: int = 0, *flags: object) -> dict[str, Any]:
        asked = self.spawn(GRIDCAST, "status", "--json", f"state-{number}", *flags)
        return json.loads(asked.output()) if asked.exit_code() == 0 else {}

    def ranks_of(self, number: int) -> list[int]:
        pid = self.machines[number].pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [int(it) for it in children if Path(f"/proc/{it}/comm").read_text().startswith("saves_until")]

    def assert_says(self, number: int, text: str) -> None:
        self.assertTrue(self.machines[number].says(text), "\n".join(it.output() for it in self.machines))

    def assert_all_come_home(self) -> None:
        def is_whole() -> bool:
            status = self.status()
            return bool(status) and status["answered"] == 3 * self.places and not (
                status["map"]["dead"] or status["map"]["cut"] or status["spares"]["moved"])

        self.assertTrue(within(120, is_whole), self.status())

    def assert_all_finish(self, *numbers: int) -> None:
        (self.folder / "end").touch()
        output = "".join(self.assertEnds(self.machines[number]) for number in numbers)
        self.assertEqual(output.count("] passed"), self.ranks_in_all, output)


class ALostMachine(Pool):
    spares = "3"  # Enough for a whole place.

    def test_ranks_go_to_spares_and_then_home_and_the_lost_machine_returns_as_the_standby(self) -> None:
        self.begin()
        self.assertEqual(self.status()["standby"]["ready"], [self.host(3)])
        rejoin = self.rejoin()
        self.machines[1].end()
        self.assert_says(2, "rank 3 is in process")
        self.assert_says(3, "rank 3 is in process 3.")
        self.assert_all_come_home()
        self.machines[1] = self.boot(1, *rejoin)
        self.assert_says(1, "stands by")
        text = self.assertEnds(self.spawn(GRIDCAST, "status", "state-3"))
        self.assertIn(f"Standby     1 ready: {self.host(1)}\n", text)
        self.assertIn(f"{self.host(3)} has the place of {self.host(1)}", text)
        self.assert_all_finish(0, 1, 2, 3)
        self.assertNotIn("is in process", self.machines[1].output())


class TwoLostMachines(Pool):
    places, standbys, ranks_in_all = 5, 2, 20

    def test_a_job_with_too_few_spares_waits_for_two_standbys(self) -> None:
        self.begin()
        self.machines[1].end()
        self.machines[2].end()
        self.assert_says(5, "takes the place of " + self.host(1))
        self.assert_says(6, "takes the place of " + self.host(2))
        self.assert_all_come_home()
        self.assert_all_finish(0, 3, 4, 5, 6)

    def test_nodes_that_still_wait_for_their_ranks_follow_the_second_standby(self) -> None:
        self.begin()
        (self.folder / "hold").touch()
        for lost, standby in (1, 5), (2, 6):
            self.machines[lost].end()
            self.assert_says(standby, "rejoins the running job")
        self.assert_says(5, f"{self.host(6)} takes the place of")
        (self.folder / "hold").unlink()
        self.assert_all_come_home()

    def boot(self, number: int, *flags: object) -> Process:
        """Memory outlives the loss of only one. Each node's second rank waits while the file `hold` exists."""
        hold = 'while [ -e hold ] && [ $((GRIDCAST_PROCESS % 2)) = 1 ]; do sleep 0.1; done; exec "$0"'
        return self.launch("--grid", "5x3", "--spares", "column", "--checkpoints", "disk", "--transport", "tcp",
                           "--checkpoint-folder", "disk", "--ranks-per-node", 2, *self.flags(number),
                           "--", "sh", "-c", hold, self.program("saves_until_told"))

    def begin(self) -> None:
        super().begin()
        seen: set[Path] = set()
        wait_until(lambda: seen.update(self.folder.glob("disk/checkpoint-*")) or len(seen) > 2, "checkpoints")


class AFrozenMachine(Pool):
    def test_its_place_is_taken_only_once_its_ranks_stop_too_and_it_stands_by_when_it_wakes(self) -> None:
        self.begin()
        self.machines[1].signal(signal.SIGSTOP)
        self.machines[0].must_say("has fallen silent")
        self.assertNotIn("takes the place", self.machines[3].output())
        ranks = self.ranks_of(1)
        self.assertEqual(len(ranks), 3)
        for rank in ranks:
            os.kill(rank, signal.SIGSTOP)
        self.assert_says(3, "is in process")
        for rank in ranks:
            os.kill(rank, signal.SIGCONT)
        self.assert_all_come_home()
        self.machines[1].signal(signal.SIGCONT)
        self.assert_says(1, "has taken this machine's place")
        self.assert_says(1, "stands by")
        self.assertEqual(self.ranks_of(1), [])
        self.assert_all_finish(0, 1, 2, 3)


class ANamedRun(Pool):
    spares = "1"
    ranks_in_all = 8
    disks = "disk-{}"
    model = str(JobTest.program("saves_until_told"))

    def command(self, number: int, verb: str, *flags: object) -> Process:
        return self.spawn(GRIDCAST, verb, "--job-name", "sea", "--checkpoint-folder", self.disks.format(number),
                          "--grid", "3x3", "--spares", self.spares, "--transport", "tcp", *self.flags(number), *flags,
                          "--", self.model)

    def on_own_disk(self, number: int, verb: str, *flags: object) -> Process:
        """Its syncs hang while the file NUMBER/tmp/sync-hangs exists."""
        (self.folder / f"{number}/tmp").mkdir(parents=True, exist_ok=True)
        return self.spawn(GRIDCAST, verb, "--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "3x3",
                          "--spares", 1, *flags, "--may-differ", "PWD", *self.flags(number),
                          "--", self.program("saves_until_told"), cwd=self.folder / str(number),
                          variables={"LD_PRELOAD": str(self.program("libsync_hangs.so"))})

    def standbys_folder(self) -> Path:
        return next(it for it in self.folder.glob("gridcast-*") if not (it / "state-folder").exists())

    def test_a_machine_that_has_no_rank_can_stop_it_at_a_checkpoint(self) -> None:
        self.spares = "3"
        self.assertEnds(self.command(0, "create"))
        for folder in (lambda: "state-2"), self.standbys_folder:
            self.machines = [self.command(number, "resume") for number in range(4)]
            self.machines[0].must_say("is in process")
            self.machines[3].must_say("stands by")
            self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", folder()))
            for machine in self.machines:
                self.assertEnds(machine, 75)

    def test_a_stop_before_any_attempt_does_not_claim_to_have_ended_other_machines(self) -> None:
        self.assertEnds(self.command(0, "create"))
        for record in self.folder.glob("disk-0/confirmed-*"):
            record.write_text("damaged")
        self.machines = [self.command(number, "resume") for number in range(4)]
        for machine in self.machines:
            machine.must_say("waiting, because")
        self.assertIn(self.host(0), self.assertEnds(self.spawn(GRIDCAST, "stop", self.standbys_folder()), 1))

    def test_a_standby_names_the_run_and_its_attempt_or_says_what_it_waits_for(self) -> None:
        def status_on_standby() -> str:
            asked = self.spawn(GRIDCAST, "status", self.standbys_folder())
            asked.exit_code()
            return str(asked.output())

        self.assertEnds(self.command(0, "create"))
        self.machines = [self.command(3, "resume")]
        self.machines[0].must_say("waiting, because")
        self.assertIn("run sea waits here, because these machines have not come", status_on_standby())
        self.machines += [self.command(number, "resume") for number in range(3)]
        self.machines[1].must_say("is in process")
        self.assert_says(0, "stands by for attempt 1 of run sea")
        self.assertRegex(status_on_standby(), r"Run +sea, attempt 1\n")

    def test_a_standby_replaces_a_frozen_machine_whose_folders_it_shares(self) -> None:
        self.disks = "disk"
        self.assertEnds(self.command(0, "create"))
        self.machines = [self.command(number, "resume") for number in range(4)]
        self.machines[1].must_say("rank 3 is in process")
        for pid in [self.machines[1].pid, *self.ranks_of(1)]:
            os.kill(pid, signal.SIGSTOP)
        self.assert_says(3, "rank 3 is in process")

    def test_a_standby_is_refused_with_the_rest(self) -> None:
        for machine in [self.command(number, "resume") for number in range(4)]:
            self.assertIn("no record of the run", self.assertEnds(machine, 2))
        self.assertEnds(self.command(0, "create"))
        for machine in [self.command(number, "resume", "--wrap", "false") for number in range(4)]:
            self.assertIn("created with another command", self.assertEnds(machine, 2))

    def test_the_rest_wait_for_the_one_machine_that_has_the_record(self) -> None:
        self.assertEnds(self.command(0, "create"))
        self.machines = [self.command(number, "resume") for number in (1, 2, 3)]
        self.assert_says(0, "none here has the run's record, but these may: " + self.host(0))
        self.machines.insert(0, self.command(0, "resume"))
        self.assert_says(0, "is in process")
        self.assert_says(3, "stands by")
        self.assert_all_finish(0, 1, 2, 3)

    def test_a_standby_gives_up_with_the_rest_or_when_it_is_out_of_patience(self) -> None:
        self.model = "false"
        self.assertEnds(self.command(0, "create"))
        self.assertIn("have not come", self.assertEnds(self.command(3, "resume", "--patience", "1s"), 69))
        for machine in [self.command(number, "resume", "--attempts", 1) for number in range(4)]:
            self.assertIn("given up", self.assertEnds(machine, 1))

    @unsanitized
    def test_a_machine_whose_disk_hangs_gives_its_place_up_though_no_rank_gets_to_a_save(self) -> None:
        self.assertEnds(self.on_own_disk(0, "create", "--disk-timeout", "8s"))
        self.machines = [self.on_own_disk(number, "resume", "--disk-timeout", "8s") for number in range(4)]
        self.machines[1].must_say("rank 3 is in process")
        for name in "hang-3", "tmp/sync-hangs":
            (self.folder / "1" / name).touch()
        self.assert_says(3, "rank 3 is in process 3.")
        self.assert_says(1, "stands by")

    @unsanitized
    def test_a_disk_that_pauses_at_the_start_keeps_its_place(self) -> None:
        self.assertEnds(self.on_own_disk(0, "create"))
        self.pause_disk_briefly(0)
        self.machines = [self.on_own_disk(number, "resume") for number in range(4)]
        wait_until((self.folder / "0/tmp/sync-has-hung").exists, "a sync")
        self.assert_a_short_pause_costs_no_place(0)

    @unsanitized
    def test_a_founder_that_claims_later_than_the_rest_keeps_its_place(self) -> None:
        self.assertEnds(self.on_own_disk(0, "create"))
        # Until there is a checkpoint, founders wait for each other's claims. So the first makes one alone.
        alone = self.spawn(GRIDCAST, "resume", "--job-name", "sea", "--checkpoint-folder", "0/disk", "--grid", "3x3",
                           "--spares", 1, "--state", "alone", "--", self.model)
        alone.must_say("is in process")
        self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", "alone"))
        self.assertEnds(alone, 75)
        self.pause_disk(1)  # This holds the attempt up until the last host is ready for it.
        self.machines = [self.on_own_disk(number, "resume") for number in range(4)]
        self.machines[0].must_say(f": {self.host(1)}; the job lacks")
        self.pause_disk_briefly(2)
        (self.folder / "1/tmp/sync-hangs").unlink()
        self.machines[0].must_say("of run sea begins")
        self.assert_a_short_pause_costs_no_place(2, attempt=2)

    @unsanitized
    def test_a_founder_that_claims_late_in_the_first_attempt_keeps_its_place(self) -> None:
        self.assertEnds(self.on_own_disk(0, "create"))
        self.pause_disk(1)
        self.machines = [self.on_own_disk(number, "resume") for number in range(4)]
        self.machines[0].must_say(f": {self.host(1)}; the job lacks")
        self.pause_disk_briefly(2)
        (self.folder / "1/tmp/sync-hangs").unlink()
        wait_until(lambda: len(list(self.folder.glob("[01]/disk/attempt-1-*"))) == 2, "the others' claims")
        self.assert_a_short_pause_costs_no_place(2)

    def pause_disk(self, number: int) -> None:
        (self.folder / f"{number}/tmp").mkdir(parents=True, exist_ok=True)
        (self.folder / f"{number}/tmp/sync-hangs").touch()

    def pause_disk_briefly(self, number: int) -> None:
        """For 10 s at most, however long the test then takes to stage its case."""
        self.pause_disk(number)
        timer = threading.Timer(10, (self.folder / f"{number}/tmp/sync-hangs").unlink, [True])
        self.addCleanup(timer.cancel)
        timer.start()

    def assert_a_short_pause_costs_no_place(self, number: int, attempt: int = 1) -> None:
        time.sleep(5)
        (self.folder / f"{number}/tmp/sync-hangs").unlink(missing_ok=True)
        within(PATIENCE, lambda: "of run sea begins" in self.machines[number].output()
               or any("shared out again" in machine.output() for machine in self.machines))
        output = "".join(machine.output() for machine in self.machines)
        self.assertIn(f"attempt {attempt} of run sea begins", self.machines[number].output(), output)
        self.assertNotIn("shared out again", output)


class ABenchmark(Pool):
    def test_a_standby_finishes_one_that_has_too_few_spares(self) -> None:
        (self.folder / "load.toml").write_text(
            'name = "load"\nseed = 1\ntimesteps = 40\n[grid]\nshape = "3x3"\nspares = 1\n'
            '[checkpoint]\nbytes = "100kB"\nevery = 2\n[[step]]\nop = "allreduce"\nbytes = "4MB"\n')
        self.machines = [self.spawn(GRIDCAST, "bench", "load.toml", "--scale", 1, "--json", f"{number}.json",
                                    *self.flags(number)) for number in range(4)]
        wait_until(lambda: "seconds_since_checkpoint" in self.status(0, "--patience", "0.1s"), "a checkpoint")
        self.machines[1].end()
        for number in 0, 2, 3:
            self.assertEnds(self.machines[number])
            self.assertEqual(len(json.loads((self.folder / f"{number}.json").read_text())["timesteps"]), 40)


class Beginnings(Pool):
    def test_a_standby_founds_the_run_in_place_of_a_host_that_never_comes(self) -> None:
        self.machines = [self.boot(number, "--patience", "30s") for number in (0, 2, 3)]
        self.assert_says(2, "rank 2 is in process 3.")
        late = self.boot(1, "--patience", "3s")
        self.assertIn("add `--rejoin", self.assertEnds(late, 1))
        self.assertIn("differ", self.assertEnds(self.boot(1, *self.rejoin(), "--ranks-per-node", 2), 2))
        self.assert_all_finish(0, 1, 2)

    def test_a_stop_ends_the_standby_too(self) -> None:
        self.begin()
        self.assertIn("already running here", self.assertEnds(self.boot(1, *self.rejoin()), 2))
        self.assertEnds(self.spawn(GRIDCAST, "stop", "state-0"))
        for machine in self.machines:
            self.assertEnds(machine, 143)

    def test_status_and_stop_work_on_a_standby(self) -> None:
        self.begin()
        (own,) = (it for it in self.folder.glob("gridcast-*") if not (it / "state-folder").exists())
        self.assertIn(f"Standby     1 ready: {self.host(3)}", self.assertEnds(self.spawn(GRIDCAST, "status", own)))
        self.assertEnds(self.spawn(GRIDCAST, "stop", own))
        for machine in self.machines:
            self.assertEnds(machine, 143)

    def test_what_cannot_work_is_refused(self) -> None:
        for flags, why in [(["--standby", "a"], "needs --hosts"),
                           ([*self.cluster(0, 3), "--standby", self.host(1)], "named twice"),
                           ([*self.flags(3), "--fail-fast"], "--fail-fast"),
                           ([*self.flags(3), "--programs-differ"], "--programs-differ")]:
            self.assertIn(why, self.assertEnds(self.launch("--grid", "3x3", *flags, "--", "true"), 2))
        self.assertIn("no-such", self.assertEnds(self.launch("--grid", "3x3", *self.flags(3), "--", "no-such"), 2))


if __name__ == "__main__":
    main()
