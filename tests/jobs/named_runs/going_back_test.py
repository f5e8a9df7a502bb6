"""Going back is one decision of the whole run, whichever disks were asked, how often, and when."""

import shutil

from harness import known_issue, main, symptom
from named_runs.older_checkpoints_test import OlderCheckpointsTest


class ARequestToGoBack(OlderCheckpointsTest):
    def paused_with_older_ones(self, machines: int = 3, *, shared: bool = False) -> list[tuple[str, int]]:
        """The newest comes first."""
        self.under_way(machines, "--keep", 3, "--keep-interval", "0s", shared=shared)
        self.pause()
        return self.listed("kept")

    def forget(self, name: str, machine: int) -> None:
        [folder] = self.disk(machine).glob(f"kept-*/{name}")
        shutil.rmtree(folder)

    def assert_is_refused(self, text: str) -> None:
        self.all.clear()
        self.resume()
        self.assert_starts_nothing(1, text)

    def leave_machine_1_behind(self) -> tuple[str, int]:
        """Gives the first checkpoint, of which that machine has every part."""
        self.under_way(3, "--spares", "row")
        self.cut_power([1])
        self.assert_goes_on()
        [first] = self.listed("kept")
        return first

    def test_to_a_checkpoint_that_only_a_disk_of_long_ago_has(self) -> None:
        name, step = self.leave_machine_1_behind()
        self.pause()
        self.forget(name, 0)
        self.go_back(name)
        self.assert_resumes_from(step)
        self.assertEqual(self.listed("held", self.disk(1)), [(name, step)])

    def test_that_one_disk_took_while_the_run_went_on_is_void(self) -> None:
        name, _ = self.leave_machine_1_behind()
        self.go_back(name, 1)
        self.assert_goes_on()
        self.cut_power()
        self.resume()
        self.assert_goes_on()
        self.assertIn(f"request to go back to {name} is void", self.running[1].output())

    def test_that_is_void_does_not_end_the_live_run_as_its_machine_returns(self) -> None:
        self.go_back(self.leave_machine_1_behind()[0], 1)
        self.assert_goes_on()
        self.resume([1])
        self.assert_says(1, "is void")
        self.assert_goes_on()
        self.finish()

    def test_that_is_void_does_not_reopen_a_finished_run(self) -> None:
        self.go_back(self.leave_machine_1_behind()[0], 1)
        self.assert_goes_on()
        self.finish()
        self.resume()
        self.assert_starts_nothing(0, "has finished")

    def test_is_refused_before_the_runs_first_checkpoint(self) -> None:
        self.create(3)
        command = self.command("create", 0, "--from-checkpoint", "--source", "checkpoint-1-0000000000000001-1")
        self.assertIn("no checkpoint yet", self.assertEnds(command, 2))

    def test_takes_the_name_that_was_given_last_though_a_disk_lacks_it(self) -> None:
        _, (first_choice, _), (name, step), *_ = self.paused_with_older_ones()
        self.forget(name, 0)
        self.go_back(first_choice, 0)
        self.go_back(first_choice)
        self.go_back(name)
        self.assert_resumes_from(step)

    def test_that_few_disks_have_is_refused_until_most_do_and_all_keep_the_newest(self) -> None:
        self.under_way(3)
        self.pause()
        [(name, step)], [newest] = self.listed("kept"), self.listed("newest")
        self.go_back(name, 0)
        self.assert_is_refused("not over half of its disks")
        self.go_back(name, 1)
        self.assert_resumes_from(step)
        self.assertIn(f"goes back to {name}", self.output())
        self.assertIn(newest, self.listed("kept", self.disk(2)))

    def test_to_names_that_differ_is_refused_and_the_newests_name_takes_it_back(self) -> None:
        (newest, step), (one, _), (other, _), *_ = self.paused_with_older_ones()
        self.go_back(one)
        self.go_back(other, 2)
        self.assert_is_refused(f"To go on from the newest, that name is {newest}")
        self.go_back(newest)
        self.assert_resumes_from(step)
        self.assertNotIn((newest, step), self.listed("held"))

    def test_to_a_name_that_no_disk_has_is_refused(self) -> None:
        self.paused_with_older_ones()
        self.go_back("checkpoint-1-0000000000000001-1")
        self.assert_is_refused("no disk here has that one")

    def test_outlasts_a_command_without_a_source(self) -> None:
        _, (name, step), *_ = self.paused_with_older_ones(1)
        self.go_back(name)
        self.assertIn(f"asked to go back to {name}", self.assertEnds(self.command("create", 0, "--from-checkpoint")))
        self.assert_resumes_from(step)

    def test_on_a_shared_folder_takes_all_machines_commands_at_once(self) -> None:
        _, (one, _), (name, step), *_ = self.paused_with_older_ones(shared=True)
        for source in [one, name] * 10:
            commands = [self.command("create", at % 3, "--from-checkpoint", "--source", source) for at in range(9)]
            for command in commands:
                self.assertEnds(command)
        self.assert_resumes_from(step)

    @known_issue(
        "wrong report",
        trigger="The power fails while the disks remove the checkpoint before the newest, and the run then goes back.",
        effect="Disks that still had it keep their share. It is listed without some ranks, so `--verify` exits with 1.",
        way_round="Verify each checkpoint that you need by `--name`. That one is thinned out in its turn.",
    )
    def test_keeps_no_checkpoint_that_other_disks_had_removed(self) -> None:
        self.under_way(3)
        self.pause()
        [(name, step)] = self.listed("kept")
        shutil.copytree(self.disk(1), self.folder / "earlier", ignore=shutil.ignore_patterns("[!cr]*", "run-*"))
        self.resume()
        self.assert_goes_on()
        self.pause()
        shutil.copytree(self.folder / "earlier", self.disk(1), dirs_exist_ok=True)  # As if it had been too slow.
        self.flags += ("--keep", 9)
        self.go_back(name)
        self.assert_resumes_from(step)
        with symptom("not in these folders"):
            self.ask("checkpoints", "--verify", *self.disks())


if __name__ == "__main__":
    main()
