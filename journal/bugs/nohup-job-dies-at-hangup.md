# A job under `nohup` died at a hangup

## How it showed

`nohup gridcast run` exited with 129 at SIGHUP.

## Cause

The launcher installed its handler although the signal was ignored, and gave its ranks the default action.

## Fix

If SIGHUP is ignored, it stays so, in the launcher and in its ranks.

## Test

`tests/jobs/reports/launcher_output_test.py`: `Hangups`.

An independent check read the fix and ran the first case again, which held.

## Cost

None.
