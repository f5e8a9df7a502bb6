"""An attempt begins only where it can restore, and with the machines that let it."""

import re
import shutil
import signal
from pathlib import Path

from harness import GRIDCAST, CannotRun, main, wait_until
from machine_room import send
from troubled_run import TroubledRun

REFUSED = r"\] .*refused.*|was given up.*"


class Seats(TroubledRun):
    def files_of(self, rank: int, at: object = "*") -> list[Path]:
        return list(self.folder.glob(f"disk-{at}/checkpoint-*/rank-{rank}*"))

    def cut_power_between_saves(self) -> int:
        self.stop_saving()
        confirmed = self.cut_power()
        self.allow("no-saves")
        return confirmed


class APartsOnlyWholeFileIsOnAMachineOfSpares(Seats):
    def go_on_to_the_end(self, verb: str) -> None:
        self.plan(4, "--spares", 2, "--ranks-per-node", 2, columns=2)
        self.under_way(verb)
        self.retire(2)
        confirmed = self.cut_power_between_saves()
        damaged = set(self.files_of(4)) - set(self.files_of(4, at=3))
        if not damaged:
            raise CannotRun("rank 4 has no copy on another machine")
        for file in damaged:
            file.write_text("damaged")
        self.assert_resumes(confirmed, unless=REFUSED, verb=verb)
        self.steer("finish")
        self.assert_all_end(0)

    def test_in_a_named_run(self) -> None:
        self.go_on_to_the_end("resume")

    def test_in_a_run_with_no_name(self) -> None:
        self.go_on_to_the_end("run")

    def go_where_only_rank_0_can(self, verb: str) -> None:
        self.steer("input", "depth = 4000")
        self.entries = {at: ["sh", "-c", 'exec "$0" "$@" < input'] for at in range(4)}
        self.plan(4, "--spares", 1)
        self.under_way(verb)
        self.retire(0)
        confirmed = self.cut_power_between_saves()
        for file in set(self.files_of(0)) - set(self.files_of(0, at=3)):
            file.write_text("damaged")
        self.assert_resumes(confirmed, unless=REFUSED, verb=verb)

    def test_to_which_only_rank_0_can_go_with_its_input(self) -> None:
        self.go_where_only_rank_0_can("resume")

    def test_to_which_only_rank_0_can_go_with_its_input_in_a_run_with_no_name(self) -> None:
        self.go_where_only_rank_0_can("run")


class AHomeThatBeginsIdle(Seats):
    def test_does_not_pass_for_its_rank_when_it_dies(self) -> None:
        self.plan(4, "--spares", 1)
        self.under_way("run")
        self.retire(1)
        self.stop_saving()
        self.cut_power()
        self.start_all("run")
        self.machines[3].must_say("[1] unsaved")
        launcher = self.machines[1].pid
        children = Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split()
        send([int(it) for it in children if Path(f"/proc/{it}/comm").read_text() == "steered\n"], signal.SIGKILL)
        self.machines[1].must_say("SIGKILL")
        self.steer("finish")
        self.assertNotRegex(self.assert_all_end(0), "rank 1 .*SIGKILL")


class BothFilesOfAPart(Seats):
    def test_are_awaited_if_their_machines_die_under_a_live_attempt(self) -> None:
        self.plan(7, "--spares", 2, "--attempts", 1)
        self.under_way()
        self.stop_saving()
        away = sorted(self.keepers(2))
        if away not in ([1, 2], [2, 3]):
            raise CannotRun(f"without machines {away}, the grid is in pieces")
        confirmed = self.cut_power(*away)
        awaited = f"waiting, because .*{', '.join(map(self.host, away))}; no disk here has rank 2's part"
        self.wait_for(lambda: re.search(awaited, self.output()), unless=REFUSED)
        self.allow("no-saves")
        for at in away:
            self.start(at)
        self.assert_goes_on(unless=REFUSED)
        self.assertIn(f"] restored {confirmed} ", self.output())

    def test_end_the_run_with_no_rank_started_if_they_are_gone(self) -> None:
        self.plan(3)
        self.under_way()
        self.cut_power_between_saves()
        for file in self.files_of(1):
            file.unlink()
        others = self.files_of(0)
        self.start_all()
        output = self.assert_all_end(1)
        self.assertEqual(output.count("ended for now, because no disk here has rank 1's part"), 3, output)
        self.assertNotIn("begins", output)
        self.assertEqual(self.files_of(0), others)


class ThePlaces(Seats):
    def test_go_to_a_standby_that_has_a_part_but_not_the_newest_record(self) -> None:
        self.plan(5, standbys=1)
        self.under_way()
        confirmed = self.cut_power_between_saves()
        moved, other = self.keepers(1)
        shutil.rmtree(self.disk(5), ignore_errors=True)
        self.disk(moved).rename(self.disk(5))
        for file in *self.disk(5).glob("confirmed-*"), *self.files_of(1, at=other):
            file.unlink()
        self.assert_resumes(confirmed, unless=REFUSED + "|no disk here has.*")

    def test_all_go_to_standbys_once_a_shared_folder_shows_that_the_hosts_are_dead(self) -> None:
        self.plan(2, standbys=2, shared=True)
        self.under_way()
        self.stop_saving()
        self.cut_power(0, 1)
        self.allow("no-saves")
        self.assert_goes_on(unless=REFUSED)

    def test_go_to_no_host_that_has_another_version(self) -> None:
        command = Path(GRIDCAST).read_bytes()
        other = self.folder / "gridcast"
        other.write_bytes(command.replace(b"launcher-version-", b"launcher_version-"))
        other.chmod(0o755)
        self.plan(4, standbys=1)
        self.entries[2] = ["sh", "-c", f'exec {other} "$@"']
        self.create()
        self.start_all()
        self.assert_goes_on(unless=r"\] .*another version.*")
        self.assertIn("] confirmed", self.machines[4].output())
        wait_until(lambda: "version of Gridcast" in self.machines[2].output(), "the host to name its version")


if __name__ == "__main__":
    main()
