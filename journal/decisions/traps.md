# The traps of a first hour, and of a first night on call

Trials by a new user and by an operator each tripped on about ten things. Most needed only better words.
These needed a decision.

**Telling a launcher something.** Four traps had one cause: nothing on a machine could speak to its
launcher. A rank could not abort, an operator could not stop the job, a rerun could not reach the
launcher that held its port, and the launcher could not tell who had joined. Signals carry no text, and
the launchers' own port needs a key and a place in the job. So there is one mechanism: notes, which are
files in the launcher's private folder (`bootstrap/mailbox.hpp`).

**A rerun after a crash.** The new launcher could take the old one's place. But the old one may still
have healthy nodes, which would die with it. So the rerun asks the old one to restart what has ended, and
exits. The price is that the output stays in the first terminal.

The first version knew a rerun by the key too. It then refused one whose key file had been replaced, which was
the next trap on the list. The folder is private, so the key proved nothing.

**Which launchers run.** A machine that crashes leaves their folders behind, and `status` then saw several
jobs. A process id may be used again after a reboot, so a launcher holds a lock on its folder instead.

**Host names** were first comments in the file that `status` reads, where no node could see them for its
warnings. They are now part of the address file (`host=`), or of the exchange under another launcher.

**Ctrl-C** still takes out one machine, since that is how a machine is drained. It now says so, and the
others hear at once.

**A rank that never joins.** The census of stranded jobs cannot see it: a node that waits for its own
ranks has no status, and a program that never joins must be left to run. Each rank therefore leaves a
note when it calls `join()`. A rank that is killed inside `join()` still costs the others `start-timeout`.

**Lost output.** `setvbuf` in `join()` would miss what is printed before it, and Python's and Fortran's
own buffers. A terminal covers them all, as under `mpirun`. Linux has 4,096 for all users, so only a
machine's first 256 ranks get one.

**SIGTERM.** The launcher could ask the nodes to save before it passes the signal on, but Slurm signals
the ranks itself. So a rank holds the signal back for up to 300 ms, only with `--state`, and only if the
program has no handler.

**Different commands.** A benchmark is refused, since its ranks would misjudge each other's sums. Other
programs only draw a warning: a machine that comes back may rightly be given `--resume`.

**A tie.** The message blames nobody unless most ranks agree. `culprits()` still holds those outside the
lowest rank's half, because the checkers of histories and the audit hold the library to that.

**Fortran order in Python** is part of the call's signature. Otherwise two ranks with different orders
would sum the wrong elements, as a success.
