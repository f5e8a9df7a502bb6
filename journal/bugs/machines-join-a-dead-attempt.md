# Machines join a dead attempt, and that counts as the program's failure

**Open.** `jobs.AnAttemptWithNoMembers.is_followed_by_the_next_with_no_failure_of_the_program` shows it.

An independent check of long runs found it, in 7 of 104 attempts with a short `--give-up-after`. Two machines of three rebooted. One was back just
before the survivor doubted its majority. The survivor left the attempt, and then joined it again. `join()` threw on every rank.

By reading, a newcomer inherits `joined` (`StartWatch::watch_joining()`), and so admits others though it has no member. The new nodes make a first map,
and refuse it. `conclude_attempt()` counts that as the program's failure.

The moment is narrow, so the test holds it open with SIGSTOP, and has the survivor reboot too. It then shows with the default `--give-up-after`.
