"""A wrapper that starts its program from a second thread."""
import os
import signal
import sys
from pathlib import Path

from harness import JobTest, main, wait_until

WRAPPER = """
import signal, subprocess, sys, threading
signal.signal(signal.SIGTERM, lambda *_: None)
starter = threading.Thread(target=subprocess.call, args=[sys.argv[1:]])
starter.start()
starter.join()
"""
PROGRAM = "trap 'echo saved; exit' TERM; echo $$ > pid; echo is up; while :; do sleep 0.05; done"


class BelowAThreadedWrapper(JobTest):
    # journal/bugs/stopped-program-below-a-thread-misses-its-signal.md
    def test_a_paused_program_is_woken_to_hear_its_sigterm(self) -> None:
        job = self.launch("--grid", "1x1", "--grace-period", "5s", "--",
                          sys.executable, "-c", WRAPPER, "sh", "-c", PROGRAM)
        job.must_say("] is up")
        pid = int((self.folder / "pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "the pause")
        job.signal(signal.SIGTERM)
        self.assertTrue(job.says("] saved"), job.output())


if __name__ == "__main__":
    main()
