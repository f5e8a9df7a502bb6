# A nearly full temporary folder ends `resume`

## How it showed

An independent check of the known issues found it. With exactly 26 free inodes, one machine's `resume` gave 1. With fewer
or more, it waited or went on.

## Cause

A launcher that cannot make its files is `Unavailable`, which a named run waits out. But three notes are left later, as the
ranks start: which machines there are, and twice who holds which rank. Their failure was a plain error.

## Fix

They are `Unavailable` too. So in a job without a name they give 2 in place of 1, as the folder's own failure does.
A PMIx server that does not start, for whatever cause, still ends `resume`: that was only read, and is not changed.

## Test

`jobs.FewInodes.do_not_end_resume` tries each count from 36 down to 16. Without the fix it failed at 26.
