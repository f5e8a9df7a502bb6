# A real link that crawled went unnoticed

**How it showed.** With emulation off and a link at a ten-thousandth of its rate, three simulated sums of 1 MB took 142 s.

**Cause.** A link is measured by what it delivers between two pings round it, and only whole packets counted. One took seconds, so the link seemed stalled, which is no evidence.
Nor was it silent, since a new connection was answered. And once such a link was found, the recovery waited behind its backlog.

**Fix.** The bytes of an unfinished packet count. A link with a way round is dropped if it is found slow and its backlog would outlast the suspicion timeout, or if one packet takes it
that long while pings round it are answered promptly.

**Test.** `jobs.SlowLinks.a_real_link_that_crawls_is_gone_round`, whose sums now take under 2 s. Sixty jobs with a link at 0.3 to 40 kB/s took 6 s on average, from 27.
An independent check ran the test's job under ASan, and cut another link of the same node in 30 simulated jobs. Each cut was noticed within 3.1 s, unless the job had ended.

**Cost.** Such a link is shown as cut until its backlog has drained. Asking what has come costs a system call, while a TCP connection is in the middle of a frame.
