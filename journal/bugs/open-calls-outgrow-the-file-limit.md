# Open calls abort their rank under the documented `ulimit -f`

**Found by** an independent check of sequences of calls.

**How it showed.** Nodes had two ranks, and `ulimit -f` allowed 64 MiB. With 1,500 sums of 32 KiB open, ranks aborted and said only `terminate called`. Long sums on a dozen communicators did so at times.

**Cause.** By reading, `SharedHeap` is sized to the limit, but its use grows with each open call. Most of its users then throw `std::bad_alloc` into `noexcept` code.

**Fix.** None yet. The heap could have several files, each within the limit.

**Test.** `jobs.LargeCalls.thousands_of_open_calls_need_no_more_than_the_documented_file_limit`, a known issue.
