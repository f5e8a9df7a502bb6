# Different `noexcept` functions counted as one operation

## How it showed

An independent check gave rank 0 a sum and the others a product, both `noexcept`, and the call succeeded. So did `fmin` against `fmax`.

## Cause

A function inside a `std::function` was found by asking for it under two or three pointer types. Under any other type, only
the type's name was compared, which all such functions share.

## Fix

More types would have left the same hole for any prototype that converts, such as one of `long double`. `signature_of()`
reads from the type's name whether the target is a pointer to a function or a member, bare or in `std::ref` or `std::mem_fn`, and
then takes the pointer from where libstdc++ keeps it. A function that a lambda or `std::bind` has captured is a captured value, and
is still not compared.

## Test

`jobs.ProgramsOwnState.different_functions_of_one_type_are_a_mismatch`, in six forms, each beside a control.

An independent check read the fix and reran the first case, which held.

## Cost

The library exports one more function, and builds only with libstdc++. Programs must be compiled again to gain from it in `custom()`.
