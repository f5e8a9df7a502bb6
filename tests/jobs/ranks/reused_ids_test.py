"""What cleans up after a killed launcher ends its ranks' children, and nobody else."""

import sys

from harness import GRIDCAST, JobTest, main

# The first process of its namespace, which reaps orphans and can choose the next id.
SCENE = """
import os, pathlib, signal, subprocess, sys

def state(process):
    return pathlib.Path(f"/proc/{process}/stat").read_text().rsplit(")", 1)[1].split()[0]

launcher = subprocess.Popen(
    [sys.argv[1], "run", "--no-labels", "--", "sh", "-c", "echo $$; exec sleep 900"],
    stdout=subprocess.PIPE)
rank = int(launcher.stdout.readline())
watcher, = (int(name.parent.name) for name in pathlib.Path("/proc").glob("[0-9]*/comm")
            if name.read_text() == "scratch-watcher\\n")
os.kill(watcher, signal.SIGSTOP)
while state(watcher) != "T":
    os.sched_yield()
launcher.kill()
launcher.wait()
os.waitpid(rank, 0)

pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(rank - 1))
stranger = subprocess.Popen(["sleep", "900"], preexec_fn=getattr(os, sys.argv[2]))
assert stranger.pid == rank and state(watcher) == "T"
os.kill(watcher, signal.SIGCONT)
os.waitpid(watcher, 0)
stranger.terminate()
print("the stranger was ended by", signal.Signals(-stranger.wait()).name)
"""


class AKilledLaunchersWatcher(JobTest):
    def test_spares_a_group_that_has_been_given_a_ranks_id(self) -> None:
        apart = "unshare", "--pid", "--fork", "--kill-child", "--mount-proc"
        if self.spawn(*apart, "sh", "-c", "echo 9 > /proc/sys/kernel/ns_last_pid").exit_code():
            self.skipTest("it needs a namespace of process ids")
        for leads in "setpgrp", "setsid":
            scene = self.spawn(*apart, sys.executable, "-c", SCENE, GRIDCAST, leads)
            self.assertIn("ended by SIGTERM", self.assertEnds(scene))


if __name__ == "__main__":
    main()
