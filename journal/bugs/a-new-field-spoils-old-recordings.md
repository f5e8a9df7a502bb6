# A new field of an outcome made old recordings unreadable

CI found it before any release. `gridcast story` called every stored recording damaged.

A recording stored the engine's outcome whole, and the fix for [calls inside a failed batch](row-sum-in-a-failed-batch-hangs.md) had added a field to that. A recorded call now lists the fields that it stores.

`jobs.EarlierFiles.recordings_give_the_same_story_and_trace` shows it.
