# Ctrl-C did nothing in Python's join() and rejoin()

## How it showed

An independent check: three Ctrl-Cs in 15 s did nothing.

## Cause

Python runs signal handlers only when asked, and both waited in C++.

## Fix

Each runs on a thread of its own, while the caller watches for signals. Nothing can cancel them, so an interrupted
one goes on, and the next call takes it up.

## Test

`jobs.Python.join_can_be_interrupted_and_called_again` and `rejoin_can_be_interrupted_and_called_again`.

An independent check exited, and raised, at six times after an interrupted `join()`, before and after the others came.
The rank always ended, and none crashed.

## Cost

A rank that goes on after the interruption may become a member all the same. The others then wait for it until it
calls or ends.
