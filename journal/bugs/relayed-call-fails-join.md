# A stranger could make `join()` throw by passing a call on

## How it showed

An independent check listened on a dead node's port, with no key, and passed its neighbour's calls to a node
that was starting. That node gave up with "check the address file".

## Cause

A well signed call for another node counted as proof of a mistake, at both ends.

## Fix

A call for another node or job is dropped, with one warning, and the caller goes on calling. If
`start-timeout` runs out, `join()` names such calls. Settings that differ between true neighbours of one job
still fail at once.

## Test

`jobs.Calls.a_call_that_is_passed_on_to_another_node_fails_neither_join` and
`crossed_addresses_are_named_when_join_gives_up`. `runtime.Strangers.CannotJoinTwoJobsThatShareAKey` now sets
`start-timeout`, to wait less for the same error.

An independent check read the fix and ran the first case again, which held.

## Cost

Crossed addresses and differing names are warned of at once, but fail `join()` only after `start-timeout`. The
handshake's answer has one more field.
