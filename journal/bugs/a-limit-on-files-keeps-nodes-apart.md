# A limit on files keeps one machine's nodes apart

## How it showed

An independent check of the calls found it. Under a `ulimit -f` of 10 MB, a job with one rank a node said nothing until
`start-timeout`, and then blamed missing nodes.

## Cause

A link between two nodes of one machine is a ring in shared memory, which counts as a file. Sizing it failed, the call was
dropped, and the next call went the same way.

## Fix

A node whose limit has no room for a ring calls over TCP, which is slower. The caller decides alone, so a node still stays
out if its own limit is low and its calling neighbour's is not. That takes ranks of one machine with different limits.

## Test

`jobs.ALowLimitOnFiles.keeps_no_nodes_of_one_machine_apart`. Without the fix it waited out `start-timeout`.
