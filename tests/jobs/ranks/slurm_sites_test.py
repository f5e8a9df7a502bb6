"""The scripts for Slurm, under a real one of their own that is set up as sites have it."""

from harness import GRIDCAST, SOURCE, main
from shares_harness import SharesTest


class UnderASitesSlurm(SharesTest):
    def check_that_a_job_runs(self, before: str) -> None:
        (self.folder / "enough").touch()
        slurm = self.under_slurm(f"""{before}
            job=$(sbatch --parsable --output log --nodes 2 "$@")
            while [ -n "$(squeue -h)" ]; do sleep 0.3; done
            cat log
            scontrol show job $job | grep JobState=COMPLETED""", SOURCE / "tools/gridcast.sbatch", GRIDCAST, "run",
                                 "--grid", "2x1", "--", self.program("says_when_whole"))
        self.assertIn("[1] whole", self.assertEnds(slurm))

    def test_a_job_needs_no_variables_to_be_exported(self) -> None:
        self.check_that_a_job_runs("export SBATCH_EXPORT=NONE")

    def test_nodes_need_only_a_node_address(self) -> None:
        self.check_that_a_job_runs("""
            sed -i 's/^NodeName=one/& NodeAddr=127.0.0.11/; s/^NodeName=two/& NodeAddr=127.0.0.12/' $SLURM_CONF
            scontrol update NodeName=one NodeAddr=127.0.0.11
            scontrol update NodeName=two NodeAddr=127.0.0.12
            echo 127.0.0.1 localhost head > /etc/hosts""")

    def test_an_arrays_last_member_requeues_only_itself(self) -> None:
        member = self.replace("member", f"""#!/bin/sh
            exec {GRIDCAST} ${{1:-resume}} --job-name sea$SLURM_ARRAY_TASK_ID --grid 1x1 \\
                --checkpoint-folder disk$SLURM_ARRAY_TASK_ID -- {self.program("steered")}""")
        for number in "01":
            self.assertEnds(self.spawn(member, "create", variables={"SLURM_ARRAY_TASK_ID": number}))
        slurm = self.under_slurm("""
            job=$(sbatch --parsable --array 0-1 --output log%a --nodes 1 "$@")
            until grep -qs confirmed log0 && grep -qs confirmed log1; do sleep 0.3; done
            scancel --batch --signal USR1 ${job}_1
            until scontrol show job ${job}_1 | grep -q Restarts=1; do sleep 0.3; done
            scontrol show job ${job}_0""", SOURCE / "tools/gridcast-resume.sbatch", member)
        self.assertIn("Restarts=0", self.assertEnds(slurm))


if __name__ == "__main__":
    main()
