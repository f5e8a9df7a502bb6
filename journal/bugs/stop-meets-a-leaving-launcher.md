# `gridcast stop` said that a job had ended when its launcher was only leaving

## How it showed

It was found by reading.

## Cause

An interrupted launcher took the order, but left with the standing that it had before, so the others never
heard of it.

## Fix

Its last standing carries the order. If the order comes later still, `stop` names the other machines as not
reached, and exits with 1.

An independent check found that `stop` still said so if its launcher was interrupted or killed while another, which was frozen, had not yet heard. Until a
launcher ends in good order, it now counts every machine that has not answered the order as not reached.

## Test

`jobs.Leaving.a_stop_that_meets_a_launcher_as_it_leaves_ends_the_job_or_says_that_it_did_not`, and `nor_does_it_say_so_if_its_launcher_is_ended_before_a_frozen_one_has_heard`,
which failed with the first fix.

## Cost

None.
