# `systemctl start` was lost after a run had ended with a machine away

**Found by** an independent check of the operator's tools, under a real systemd.

**How it showed.** `stop`, `create --from-checkpoint` and `systemctl start` all succeeded, and then nothing ran.

**Cause.** systemd kills what a service leaves behind, so `resume` itself stayed as the messenger. The unit was still active, and the start did nothing. The messenger then saw the new record, and exited.

**Fix.** The unit has `KillMode=process`, and hides `SYSTEMD_EXEC_PID`, so `resume` exits and leaves its usual messenger. Having systemd restart a messenger that sees a new record lost: it would start a run that nobody had asked to.

**Tests.** Two in `tools/check-unit`, which CI does not run.

**Cost.** systemd no longer kills a process that has left its rank's group, and logs the messenger as left over. A unit of the user's own behaves as before.
