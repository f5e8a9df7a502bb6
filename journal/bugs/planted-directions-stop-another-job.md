# Another user could make `gridcast stop` end the wrong job

## How it showed

An independent check put a `gridcast-job` in a sticky folder before the victim used it as `--state`. It named
the victim's other launcher, and `stop` ended that one.

## Cause

The file was believed, whoever owned it.

## Fix

`stop` and `status` refuse one that another user owns or links to, or that all may write. `story` follows a
folder to a state folder only if it is one of the user's running launchers'.

## Test

`jobs.Directions.stop_follows_none_that_another_user_has_planted`

An independent check read the fix and ran the first case again, which held.

## Cost

Such a job must be named by its launcher's folder, or not at all.
