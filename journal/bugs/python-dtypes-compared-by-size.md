# Python compared most dtypes only by their size

## How it showed

An independent check: `>i2 [1 2 3]` arrived as `[256 512 768]`. So did float16 for int16, and other units of time.

## Cause

All but eight dtypes were `Type::byte`, with a size.

## Fix

The call's signature holds the whole dtype, with its fields' names. Plain bytes have none.

## Test

`jobs.Python.dtypes_of_one_size_do_not_match`.

An independent check found that `long` still matches `long long`, and that metadata makes no difference.

## Cost

A Python rank no longer matches a rank in another language on such elements, unless both give plain bytes.
