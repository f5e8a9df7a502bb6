# The launcher beside the manuals of srun, systemd, signals, wait and flock

An independent reading listed where the launcher disagreed with what it relies on. Only the rows with a test were brought about.

| source | mismatch | what we did |
| --- | --- | --- |
| srun | It gives the highest code, and 253 for lack of memory. | [The launchers leave the verdict](../bugs/slurm-job-is-requeued-by-the-highest-code.md). |
| srun, bash | Input goes to all tasks, and a command with `&` gets none. | The script passes it on, and [launchers drain it](../bugs/long-input-hangs-a-job-under-slurm.md). |
| systemd | The unit never restarts after 2, which a taken port gave. | `resume` waits for its port, as it does for room. `tests/jobs/stops/ways_to_stop_test.py` holds one. |
| systemd | A boot does not wait for a `nofail` mount. | `ExecStartPre` waits while any mount job is pending. `RequiresMountsFor=` cannot take the folder from a variable. |
| systemd | The default 90 s to stop cut a longer `grace-period`. | `TimeoutStopSec=30min`. |
| Signals | Asio dropped a SIGTERM that came between a launcher's last tick and `clear()`, so a named run went on. | Our own handler counts it, and the count is read after the default action is back. Between launchers that action is right: there is no rank, and the watcher removes the folder. |
| Signals | A rank has no handler before `join()`, and a program's own replaces it. | [The stop signal only leaves a note](../bugs/stop-signal-is-lost-or-kills.md). |
| wait | A process in a hung write cannot be reaped. | [It is left behind](../bugs/process-that-cannot-be-reaped-holds-the-launcher.md). |
| flock | Any error counts as "in use". | Nothing. Linux locks a folder locally unless its file system has a `flock` for folders, and NFS has none. What is left is `ENOLCK`, which passes. To take a live launcher's folder for abandoned would remove its key and notes. |
