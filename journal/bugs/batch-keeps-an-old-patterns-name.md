# A batch keeps an old pattern's name

## How it showed

An independent check of the clients found it. After a batch had used 33 other names, an older one was given to new
messages, and was refused. With no batch it was taken.

## Cause

Only a fence makes a name the latest (`BatchRun::take_result()`), and an exchange under a known name is no fence.

## Fix

None yet. A batch's success could make its names the latest.

## Test

`jobs.AnOlderPatternsName.also_if_the_later_ones_were_used_in_a_batch`, a known issue.
