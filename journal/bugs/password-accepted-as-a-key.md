# The key `password12345678` was accepted

## How it showed

It was found by reading.

## Cause

Sixteen bytes with eight values passed, though sixteen characters of text cannot hold 16 random bytes.

## Fix

A key that is all text needs 32 hexadecimal digits, or 22 other characters. No check can tell a longer text
that is guessable from one that is not.

## Test

`runtime.Key.ThatIsAShortTextIsRefused`

## Cost

Such keys must be replaced. One file of 16 random bytes in about eight million is refused too.
