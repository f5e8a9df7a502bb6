# On AArch64, `exit()` wrote over 16 bytes of `main`'s arrays

## How it showed

It was listed as a limit, and the hook's own test passed over those bytes. Without that allowance the test fails under QEMU.

## Cause

After a return from `main`, `exit()` saves two registers where `main`'s frame began, before the hook can halt the node.

## Fix

`join()` replaces that instruction with one that only makes the room. `exit()` never returns, so only a backtrace would read
what it saved. The hook puts zeros there afterwards, which end one.

## Test

`jobs.OtherProcessor.exit_on_aarch64_leaves_the_arrays_of_main_as_they_were`, under QEMU with glibc 2.36. Nothing else of
Gridcast has run on AArch64.

## Cost

A backtrace from an exit handler on AArch64 ends at `exit()`. CI installs a cross compiler and QEMU.
