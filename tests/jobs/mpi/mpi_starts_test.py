"""Named runs with --mpi whose attempts go wrong before all ranks are through MPI_Init."""
import signal
import time

from harness import GRIDCAST, JobTest, Process, main, unsanitized, wait_until


@unsanitized
class TheStartOfAnMpiRun(JobTest):
    def create(self, machines: int, script: str, *flags: object) -> list[Process]:
        """The script's $0 is a model that makes five steps. Each machine is a row of two nodes."""
        (self.folder / "end").write_text("5")
        self.machines = machines
        self.words = ("--job-name", "sea", "--checkpoint-folder", "record", "--mpi", "openmpi", "--grid",
                      f"{machines}x2", *flags, "--", "sh", "-c", script, self.built("tests/restarting_model_openmpi"))
        self.assertEnds(self.command("create", 0))
        return [self.command("resume", machine) for machine in range(machines)]

    def command(self, verb: str, machine: int) -> Process:
        process: Process = self.spawn(GRIDCAST, verb, *self.cluster(machine, self.machines), *self.words)
        return process

    def check_that_all_give_up(self, *flags: object) -> None:
        script = '[ $OMPI_COMM_WORLD_RANK != 3 ] && exec "$0"'
        for launcher in self.create(4, script, "--spares", "row", "--attempts", 2, *flags):
            self.assertIn("see --attempts", self.assertEnds(launcher, 1))

    def test_that_one_rank_spoils_wherever_it_runs_is_given_up_on_all_machines(self) -> None:
        self.check_that_all_give_up()

    def test_that_is_prepared_and_that_one_rank_spoils_is_given_up_on_all_machines(self) -> None:
        self.check_that_all_give_up("--prepare", "echo 0")

    def test_is_made_again_if_its_majority_is_lost_while_ranks_wait_in_mpi_init(self) -> None:
        script = 'echo ready; until [ -e go ]; do sleep 0.05; done; exec "$0"'
        launchers = self.create(2, script)
        for launcher in launchers:
            launcher.must_say("ready")
        launchers[0].signal(signal.SIGSTOP)  # Its ranks join, but get no answer from MPI_Init's barrier.
        (self.folder / "go").touch()
        wait_until(lambda: len(list(self.folder.glob("gridcast-*/member-*"))) == 4, "all ranks to join")
        time.sleep(2)  # For their last collectives. Sooner, the loss would be noticed in those.
        launchers[0].end()
        self.assertTrue(launchers[1].says("leaves its attempt"), launchers[1].output())
        launchers[0] = self.command("resume", 0)
        for launcher in launchers:
            self.assertIn("run sea has finished", self.assertEnds(launcher))


if __name__ == "__main__":
    main()
