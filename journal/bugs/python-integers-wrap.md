# Python's integers wrapped in a sum

## How it showed

`allreduce(2**62)` on four ranks returned 0.

## Cause

The number was summed as an int64.

## Fix

Where `allreduce` returns an integer, it sums the two halves of 32 bits apart. For a product each rank fills a place
of its own in a summed vector. The result is put together in Python.

## Test

`jobs.Python.sums_and_products_of_integers_do_not_wrap`.

An independent check tried NumPy's integers, 2**64 - 1, and a product on a reordered split. All were exact.

## Cost

Such a sum moves 16 bytes, and a product 16 for each rank. It no longer matches another rank's call with an array of
one element.
