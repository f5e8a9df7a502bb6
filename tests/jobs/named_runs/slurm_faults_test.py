"""The scripts for Slurm, under a real one of their own that warns a job, or loses one of its machines."""

from harness import GRIDCAST, SOURCE, main
from shares_harness import SharesTest

# Only the processes of this Slurm can be seen where this runs.
SUBMIT = """
    job=$(sbatch --parsable --output log --nodes 2 "$@")
    fact() { scontrol show job $job | grep -o "\\b$1=[^ ]*" | cut -d= -f2; }
    runs() { sleep 0.2; fact JobState | grep -qE 'PENDING|RUNNING|COMPLETING' && [ $(fact Restarts) = 0 ]; }
    processes_of() { grep -lsxz "SLURMD_NODENAME=$1" /proc/[0-9]*/environ | cut -d/ -f3; }
    parent_of() { awk '/^PPid/ { print $2 }' /proc/$1/status; }
    mark_down() { scontrol update NodeName=$1 State=DOWN Reason=lost; }
    await_deputies() {
      until [ $(grep -lsxz SLURM_JOB_NAME=deputies /proc/[0-9]*/environ | wc -l) -ge 4 ] ||
        [ $((tries += 1)) = 100 ]; do sleep 0.2; done
    }
    while runs && ! grep -qs 'confirmed 3' log; do :; done
"""
REPORT = """
    while runs; do :; done
    cat log
    echo "It is $(fact JobState), with $(fact ExitCode), after $(fact Restarts) requeues."
"""


class SlurmTest(SharesTest):
    def after(self, trouble: str, script: str, *words: object, tasks: int = 1) -> str:
        return self.assertEnds(self.under_slurm(SUBMIT + trouble + REPORT, "--ntasks-per-node", tasks,
                                                SOURCE / "tools" / script, GRIDCAST, *words))


class ANamedRunUnderSlurm(SlurmTest):
    def run_after(self, trouble: str, *program: object) -> str:
        words = "--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "2x1", "--", *program
        self.assertEnds(self.spawn(GRIDCAST, "create", *words))
        return self.after(trouble, "gridcast-resume.sbatch", "resume", "--patience", "20s", *words)

    def requeued_after(self, trouble: str, *program: object) -> str:
        output = self.run_after(trouble, *program)
        self.assertIn("after 1 requeues", output)
        return output

    def test_saves_on_a_warning_that_no_ranks_process_gets(self) -> None:
        wrapper = 'env --default-signal sleep 1000 & "$0"; kill -0 $! && echo the helper lives'
        output = self.requeued_after("scancel --batch --signal USR1 $job", "sh", "-c", wrapper, self.program("steered"))
        self.assertIn("it has saved to disk", output)
        self.assertEqual(output.count("] restored"), 2, output)
        self.assertEqual(output.count("the helper lives"), 2, output)

    def test_is_requeued_when_the_machine_of_its_script_shuts_down(self) -> None:
        self.requeued_after("kill -TERM $(processes_of $(fact BatchHost))", self.program("steered"))

    def test_is_not_requeued_once_it_is_cancelled(self) -> None:
        self.assertIn("It is CANCELLED", self.run_after("await_deputies; scancel $job", self.program("steered")))

    def test_is_requeued_once_the_machine_of_its_script_is_marked_down(self) -> None:
        self.requeued_after("await_deputies; mark_down $(fact BatchHost)", self.program("steered"))

    def test_is_requeued_after_its_script_has_died_with_its_machine(self) -> None:
        # The launchers live on, so that they have a majority with which to save.
        self.requeued_after("""
            await_deputies
            first=$(fact BatchHost)
            dead=$(cat $(dirname $SLURM_CONF)/slurmd-$first.pid)
            for it in $(processes_of $first); do
              if ! grep -qsz ^SLURM_STEP_ID= /proc/$it/environ; then dead="$dead $it $(parent_of $it)"; fi
            done
            kill -STOP $dead
            mark_down $first""", self.program("steered"))
        self.assertEqual(list(self.folder.glob(".gridcast-*")), [])


class AJobUnderSlurm(SlurmTest):
    def test_that_spares_have_finished_is_completed(self) -> None:
        output = self.after("""
            kill -KILL $(parent_of $(sed -n 's/^.1. restored .* in process //p' log))
            while runs && [ $(grep -c '^.1. restored' log) = 1 ]; do :; done
            touch finish""", "gridcast.sbatch", "run", "--grid", "4x1", "--spares", 1, "--checkpoints", "memory", "--",
                            self.program("steered"), tasks=2)
        self.assertIn("It is COMPLETED", output)


if __name__ == "__main__":
    main()
