"""Seeded days of an operator who keeps, archives, copies and goes back, and who makes slips.

Each day the run works, loses its power or is stopped, gets some commands, and is resumed. The check is that:

1. After a command that gave 0, the run does what that said, or tells why not before any rank starts.
2. It goes back only as it was asked, and the checkpoint that was the newest is then still whole.
3. A copy is whole, and no older than what was confirmed. The archive's last is of the state that the run has.
"""

import random
import re
import shutil
import time

from harness import PATIENCE, Process, wait_until, within
from troubled_run import TroubledRun

NO_SUCH_NAME = "checkpoint-1-0000000000000001-1"


class OperatorsDays(TroubledRun):
    def play(self, seed: int, days: int) -> None:
        self.random = random.Random(seed)
        self.has_spares = self.random.random() < 0.5
        self.plan(
            *(4 if self.has_spares else 3, "--spares", "row" if self.has_spares else 0),
            *("--keep", self.random.randint(1, 4), "--keep-interval", "0s"),
            *("--archive", "archive", "--archive-interval", "0s"),
            shared=self.random.random() < 0.3,
        )
        self.asked: dict[int, str] = {}  # By machine, the last name for which its command gave 0.
        self.steps: dict[str, int] = {}  # By name.
        self.under_way()
        for day in range(days):
            self.work(day)
            deed = self.random.choice([
                self.do_nothing, self.go_back, self.go_back, self.go_back_in_part, self.correct_the_name,
                self.give_two_names, self.mistype, self.break_off, self.begin_anew, self.put_backup_back,
            ])
            print(f"seed {seed}, day {day}: {deed.__name__}", flush=True)
            deed()
            self.resume()

    def disks(self) -> list[object]:
        return sorted({self.disk(at) for at in range(self.count) if self.disk(at).exists()})

    def listed(self, *words: object) -> list[tuple[str, int]]:
        """The newest comes first. Those that lack parts are left out."""
        command = self.on(0, "checkpoints", *words)
        command.exit_code()
        entries = re.findall(r"^(checkpoint-\S+): .* step=(\d+).*\n((?: .*\n)*)", command.output(), re.MULTILINE)
        self.steps.update((name, int(step)) for name, step, _ in entries)
        return [(name, int(step)) for name, step, places in entries if "not in these folders" not in places]

    def give(self, at: int, source: object) -> Process:
        running = dict(self.machines)
        command = self.start(at, "--from-checkpoint", "--source", source, verb="create")
        self.machines = running
        return command

    def ask(self, name: str, machines: list[int]) -> None:
        """At once, or one after another."""
        at_once = self.random.random() < 0.5
        commands = []
        for at in machines:
            commands.append(self.give(at, name))
            if not at_once:
                commands[-1].exit_code()
        for at, command in zip(machines, commands):
            if not list(self.disk(at).glob("run-*")):
                self.assertIn("holds no run", self.assertEnds(command, 2))
                continue
            self.assertEnds(command)
            self.asked.update(dict.fromkeys(range(self.count) if self.shared else [at], name))

    def machines_in_any_order(self, count: int = 0) -> list[int]:
        return self.random.sample(range(self.count), count or self.count)

    def any_name(self) -> str:
        return self.random.choice(self.listed(*self.disks()))[0]

    def work(self, day: int) -> None:
        self.assertTrue(self.goes_on(self.random.randint(1, 6)), self.output())
        confirmed = self.last("confirmed")
        self.copy = f"copy-{day}"
        self.must_end(self.on(0, "checkpoints", *self.disks(), "--copy-to", self.copy))
        self.assertGreaterEqual(self.listed(self.copy, "--verify")[0][1], confirmed)
        has_lost_one = self.has_spares and self.random.random() < 0.4
        if has_lost_one:
            lost = self.random.randrange(1, self.count)
            self.cut_power(lost)
            self.must_go_on()
            if not self.shared and self.random.random() < 0.7:  # The operator forgets to stop the run.
                self.ask(self.any_name(), [lost])
                self.must_go_on()
        if self.random.random() < 0.5:
            time.sleep(self.random.random() / 10)
            self.confirmed = self.cut_power()
        else:
            self.must_end(self.on(0, "stop", "--at-checkpoint"))
            self.assert_all_end(75, *self.machines)
            self.confirmed = self.cut_power()
        if not self.shared and not has_lost_one and self.random.random() < 0.2:
            shutil.rmtree(self.disk(self.random.randrange(self.count)))
        elif not (self.folder / "backup").exists() and not has_lost_one:
            self.confirmed_in_backup = self.confirmed
            for disk in self.disks():
                shutil.copytree(str(disk), self.folder / "backup" / str(disk).rpartition("/")[2])

    def do_nothing(self) -> None:
        pass

    def go_back(self) -> None:
        name = self.any_name()
        for _ in range(self.random.randint(1, 2)):
            self.ask(name, self.machines_in_any_order())

    def go_back_in_part(self) -> None:
        self.ask(self.any_name(), self.machines_in_any_order(self.random.randint(1, self.count - 1)))

    def correct_the_name(self) -> None:
        self.go_back_in_part()
        self.go_back()

    def give_two_names(self) -> None:
        self.go_back()
        self.go_back_in_part()

    def mistype(self) -> None:
        self.ask(NO_SUCH_NAME, self.machines_in_any_order())

    def break_off(self) -> None:
        name = self.any_name()
        for command in [self.give(at, name) for at in range(self.count)]:
            time.sleep(self.random.random() / 100)
            command.end()
        self.ask(name, self.machines_in_any_order())

    def empty_disks(self) -> None:
        self.asked.clear()
        for disk in self.disks():
            shutil.rmtree(str(disk))

    def begin_anew(self) -> None:
        self.empty_disks()
        source = self.random.choice([self.copy, "archive"])
        self.confirmed = self.listed(source)[0][1]
        self.assertEnds(self.give(self.random.randrange(self.count), source))
        for of_the_old_run in "archive", "backup":
            shutil.rmtree(self.folder / of_the_old_run, ignore_errors=True)

    def put_backup_back(self) -> None:
        if (self.folder / "backup").exists():
            self.empty_disks()
            shutil.copytree(self.folder / "backup", self.folder, dirs_exist_ok=True)
            self.confirmed = self.confirmed_in_backup

    def starts_ranks(self) -> bool:
        self.start_all()
        news = re.compile(r"\] restored|was asked to go back")
        wait_until(lambda: news.search(self.output()) or self.machines[0].exit_code(0) is not None, "a verdict")
        return "] restored" in self.output()

    def resume(self) -> None:
        newest, newest_step = self.listed(*self.disks())[0]
        self.assertGreaterEqual(newest_step, self.confirmed)
        self.steer("no-saves")
        has_empty_disk = not all(self.disk(at).exists() for at in range(self.count))
        count = len(self.disks())
        if not self.starts_ranks():
            # An empty folder may be a disk that is not yet mounted, and the run waits for that.
            self.assertIn("was asked to go back", self.output() if has_empty_disk else self.assert_all_end(1))
            names = set(self.asked.values())
            self.assertTrue(len(names) > 1 or NO_SUCH_NAME in names or len(self.asked) < count, self.output())
            self.cut_power()
            self.go_back()
            self.assertTrue(self.starts_ranks(), self.output())
        wait_until(lambda: self.last("unsaved"), "a step")
        self.check_restore(newest, newest_step)
        self.asked.clear()
        self.allow("no-saves")

    def check_restore(self, newest: str, newest_step: int) -> None:
        restored = self.last("restored")
        asked = {self.steps.get(name) for name in self.asked.values()}
        self.assertIn(restored, asked | {newest_step}, self.output())
        for at, name in self.asked.items():
            if self.steps.get(name) != restored:
                self.assertLess(len(self.asked), len(self.disks()), self.output())
                self.assertTrue(self.machines[at].says(f"{name} is void"), self.output())
        if restored != newest_step:
            self.must_end(self.on(0, "checkpoints", *self.disks(), "--name", newest, "--verify"))
        self.assertTrue(within(PATIENCE, lambda: [step for _, step in self.listed("archive")[:1]] == [restored]),
                        f"the archive has {self.listed('archive')}, and the run has restored step {restored}")
