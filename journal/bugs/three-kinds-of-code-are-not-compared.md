# Three kinds of code are left out of a job's build

## How it showed

An independent check of the operator's tools replaced a file under a running job of three ranks, so that a share of 1 became 7, and killed one rank. The sums were then 9. The file was:

- the job's own program, a `#!/bin/sh` script that starts the model;
- a library that was found by `LD_LIBRARY_PATH=linux-x86_64`;
- a model that was started as `ld.so ./model`.

## Cause

A launcher compares a script only as it meets the others, and restarts a node from the script's path. One that joins a live attempt leaves the comparison of builds to its ranks. A rank compares only a script that its own process interprets.
In `os/program_digest.cpp`, any path that begins with `/lib`, `/usr/lib` or `linux-` is the system's, and the executable is `/proc/self/exe`, which may be the loader.

## Fix

None yet.

## Test

`tests/jobs/unseen_builds_test.py`, marked as known issues.
