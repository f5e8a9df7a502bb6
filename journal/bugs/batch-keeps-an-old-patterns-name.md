# A batch keeps an old pattern's name

## How it showed

An independent check of the clients found it. After a batch had used 33 other names, an older one was given to new
messages, and was refused. With no batch it was taken.

## Cause

Only a fence makes a name the latest (`BatchRun::take_result()`), and an exchange under a known name is no fence.

## Fix

A batch notes the names that it uses. They become the latest at its next fence, or with its success, where all nodes are at one place.

## Test

`jobs.AnOlderPatternsName.also_if_the_later_ones_were_used_in_a_batch`. An independent check of the core found the same bug, and `jobs.LatestPatterns` has its case.
