# `story` forgets why an attempt ended

**Open.** `jobs.TheStoryOfANamedRun` shows it.

An independent check of the operator's tools found it. Once the next attempt had begun, `gridcast story` said that the folder held no flight recording.

By reading, `cli/recordings.cpp` takes each attempt for a later run. It should tell all attempts of one name.
