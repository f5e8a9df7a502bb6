# `reopen()` found nothing once the parent was destroyed

## How it showed

All ranks destroyed a parent and kept its child. One was restarted, asked the world for the child, and got nothing. The others waited for it for ever.

## Cause

A rank puts off closing a communicator until its next call, in case it is failing. And the world stood in only for parents that had ended by the admission.

## Fix

A rank tells its node at once that it has let go, which closes nothing but is passed on at admission. The world also stands in for a parent that
others close later. Its own children still win a clash of names.

## Test

`jobs.Communicators.a_child_is_reopened_from_the_world_once_its_parent_is_destroyed`.

An independent check read the fix, reran the first case, and ran the tests 15 times on a crowded host. All held.

## Cost

One more message from a rank to its node for each communicator that it destroys.
