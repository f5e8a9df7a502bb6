# A launcher with another key was said never to have come

## How it showed

`launch.Machines.OneWithAnotherKeyIsNotHeard` failed in one of three runs on a crowded host.

## Cause

One launcher gave up a little before the other, whose next call found nobody and erased what it knew.

## Fix

A call that gets no answer changes nothing. At first that held only if it found nobody.

## Test

`jobs.Gathering.a_launcher_with_another_key_is_still_named_once_it_has_given_up`. An independent check found that a call which was under way as the other
launcher ended still erased the reason, so that this test could fail by chance. It now holds a call up so, and failed before the second fix.

## Cost

None.
