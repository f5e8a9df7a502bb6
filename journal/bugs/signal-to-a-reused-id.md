# A signal could go to an id that had been given out again

**How it showed.** An independent tester once had an unrelated process group killed, on a machine whose process ids wrap within seconds. That is **not explained**: it was not seen again, and none of the following is known to have caused it. A developer found these by reading every call of `kill`.

**Cause.** The launcher's watcher kills the listed groups once the launcher is gone. A group stayed listed for a while after its leader was reaped, and for good if an exception ended the launcher. If the launcher is killed, the leaders may be reaped before the watcher wakes. A snapshot killed its child, which a program may have reaped with `__WALL`. Three of the audit's harnesses signalled processes that had long ended.

**Fix.** A group leaves the list before its leader is reaped. The watcher spares a group whose leader is in another session. A snapshot first asks whether the child is still its own. The harnesses skip what has ended.

**Test.** `ScratchFolder.TheWatcherSparesAGroupOfAnotherSession` fails without the fix. The other changes have no test.

**What is left.** If the ids wrap between a launcher's SIGKILL and its watcher's waking, a new group can still be hit, if it is of the same session or has lost its leader.

An independent tester ended 320 launchers by SIGKILL and other signals, while their ranks had children, were stopped or were being restarted, and found no process or folder left. Only where a rank had left its group and then begun a session of its own did its children outlive the launcher, in 5 of 16 runs, against none before. That [is fixed](children-of-a-new-session-outlive-the-launcher.md). In ten jobs of the history check, the harness withheld no signal from a process that still existed, and four of the audit's scenarios with signals and lost machines passed.
