# Passing trouble made `resume` exit with 2

## How it showed

Independent checks cut a machine off from its name server, and filled its temporary folder for five seconds. `resume` exited with 2,
after which systemd does not restart it. The run then waited for that machine for ever.

## Cause

Each attempt looks names up and makes a folder again, and any failure of that was thrown as bad input.

## Fix

A lack of room, of a name or of an address is now `os::Unavailable`. So is any failure to make a launcher once an attempt has run, since
the input has then proved good. `JobHost` waits these out for a named run. A host with standbys leaves the roster meanwhile, so that its place can be given away.

## Test

`tests/jobs/named_runs/passing_trouble_test.py`.

## Cost

A `resume` whose own host name or `TMPDIR` is misspelt now waits, and says why, where it was refused. With standbys it tries only every 15 s.
While it waits it has no folder, so only SIGTERM, SIGINT or `--patience` ends it.
