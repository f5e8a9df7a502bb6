# `story` forgot why an attempt ended

An independent check of the operator's tools found it. Once the next attempt had begun, `gridcast story` said that the folder held no flight recording.

A recording named only its attempt, so each attempt was taken for a later run. Version 5 of the recordings adds the named run and the attempt's number, and the launcher's
directions say whose attempt they are. `story` and `trace` take all attempts of the latest run. Older recordings still open, but each attempt of theirs is a run.

`jobs.TheStoryOfANamedRun` shows it.
