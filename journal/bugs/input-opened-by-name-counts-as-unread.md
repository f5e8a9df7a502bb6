# An input that is opened by name counts as unread

**How it showed.** An independent check of the launcher had rank 0 read a file as `/dev/stdin`, cut the power, and resumed without that machine. Rank 0 found its input empty, and the sums changed. So they did after a takeover, with a program that reads before `join()`. Read from descriptor 0, both are refused.

**Cause.** A file counts as read only if the launcher's own offset has moved, and opening it anew gives another offset.

**Fix.** Any file with bytes counts as read.

**Test.** `jobs.AFileAsInput.is_missed_elsewhere_if_it_was_opened_by_name`.
