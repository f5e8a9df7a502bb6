# The launcher killed a program that had set a short `isolation-timeout` to save its state

**How it showed.** An independent tester gave `isolation-timeout` as 10 s in `JoinOptions::settings`, or in a wrapper's variable, and killed three of four nodes.
About 3 s later the launcher ended the survivor, which never heard `isolated` and saved nothing (5 of 5). With the launcher's flag it saved its state.

**Cause.** The launcher knew only its own settings.

**Fix.** A node's answer to the launcher names its isolation timeout. A member for which that is a minute or less counts as one that may yet go on.
So every machine's launcher waits for it, even one that has no ranks.

**Test.** `jobs.ProgramsOwnSettings.a_short_isolation_timeout_lets_it_save_its_state`.

**Cost.** Such a job is ended later, as it asked. The answer has one more entry in its table of texts.
Once no member is left, the launcher still goes by its own setting in deciding whether the nodes may begin afresh under `--restarts`.
