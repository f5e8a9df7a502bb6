# Python refused two requests on different fields of one array

## How it showed

An independent tester had a request on some fields of an array open, and a call on its other fields was refused as overlapping it.

## Cause

Such views [are copied](python-overwrites-fields.md), so the package looks for overlaps itself. It compared only the arrays' first and last addresses.

## Fix

Where those overlap, it compares the arrays field by field. The same goes for whether a call is in place, which decides if a failure zeroes its output.

## Test

`jobs.Python.two_requests_may_have_different_fields_of_one_array`, which failed before.

An independent tester opened 1,314 requests on random views of nested, aligned and sliced fields, up to three at once. Just those that shared a byte were refused, and no other field changed. No test was changed.

## Cost

One comparison for each pair of fields, and only for views of the same memory.
