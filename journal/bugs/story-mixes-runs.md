# `gridcast story` mixed in an earlier job's recordings

## How it showed

It was found by reading. A healthy run in a folder that a failed one had used was told as that failure.

## Cause

A recording named only its grid.

## Fix

It names its run too, and only the latest run's are read. If the launcher's directions show a later run that
recorded nothing, there is no story. Under `JoinOptions::exchange` the name comes from the run's key. Runs
that are started by hand differ only if their `job-name`s do.

## Test

`jobs.Directions.the_story_leaves_out_an_earlier_run_in_the_same_folder`

## Cost

Recordings are of format 3, and older ones are not read.
