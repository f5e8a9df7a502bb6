# A launcher held 16 KiB for a stranger, and not 4

## How it showed

It was found by reading.

## Cause

Each connection had its whole read buffer from the start.

## Fix

It reads a header at a time until the other end has proved its key.

## Test

`launch.LauncherChannel.HoldsUnderFourKibibytesForAStranger`

## Cost

None.
