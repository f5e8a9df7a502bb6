# Three kinds of code were left out of a job's build

## How it showed

An independent check of the operator's tools replaced a file under a running job of three ranks, so that a share of 1 became 7, and killed one rank. The sums were then 9. The file was:

- the job's own program, a `#!/bin/sh` script that starts the model;
- a library that was found by `LD_LIBRARY_PATH=linux-x86_64`;
- a model that was started as `ld.so ./model`.

## Cause

A launcher compares a script only as it meets the others, and restarts a node from the script's path. One that joins a live attempt leaves the comparison of builds to its ranks. A rank compares only a script that its own process interprets.
In `os/program_digest.cpp`, any path that begins with `/lib`, `/usr/lib` or `linux-` is the system's, and the executable is `/proc/self/exe`, which may be the loader.

## Fix

A launcher gives each process the digest of the scripts in its command, as they are when it starts, and nodes compare that. Those are executable `#!` files, and a shell's first argument.
The system's folders and Gridcast's libraries go by their whole names, and so do Python's folders of packages. Under the loader, the executable is the file that holds the program's headers.

A script that only another script names is an input like any other file, and is not compared.

## Test

`tests/jobs/identity/unseen_builds_test.py`.
