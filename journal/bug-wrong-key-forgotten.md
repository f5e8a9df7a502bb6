# A launcher with another key was said never to have come

## How it showed

`launch.Machines.OneWithAnotherKeyIsNotHeard` failed in one of three runs on a crowded host.

## Cause

One launcher gave up a little before the other, whose next call found nobody and erased what it knew.

## Fix

A call that finds nobody changes nothing.

## Test

`jobs.Gathering.a_launcher_with_another_key_is_still_named_once_it_has_given_up`

## Cost

None.
