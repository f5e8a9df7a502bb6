# Machines join a dead attempt, and that counts as the program's failure

An independent check of long runs found it, in 7 of 104 attempts with a short `--give-up-after`. Two machines of three rebooted. One was back just
before the survivor doubted its majority. The survivor left the attempt, and then joined it again. `join()` threw on every rank.

**Cause.** At the time, a newcomer inherits `joined` (`StartWatch::watch_joining()`), and so admits others though it has no member. The new nodes make a first map,
and refuse it. `conclude_attempt()` counts that as the program's failure.

The moment is narrow, so the test holds it open with SIGSTOP, and has the survivor reboot too. It then shows with the default `--give-up-after`.

**Fix.** No rule for admitting can end the race, since a launcher may learn only later that the last member has gone. So its end is made harmless. A node that is no founder and finds itself
in a first map orders a `mishap`, and waits to be ended. `join()` does not throw, and nothing counts against the program. A newcomer's launcher also says from its first tick that it has no member.

**Tests.** `jobs.AnAttemptWithNoMembers.is_followed_by_the_next_with_no_failure_of_the_program`.
