# The program's locale changed how a rank joined and ended

## How it showed

Under a global C++ locale that groups digits with spaces, such as fr_FR, an independent check saw the drop-in hang, and a death
taken for leaving.

## Cause

The library read numbers that are separated by spaces through streams, which take the global locale.

## Fix

Every such stream has the classic locale. So do the changes of case between a setting's name and its variable's, which a Turkish
locale would by reading have spoilt.

## Test

`jobs.ProgramsOwnState.ranks_join_through_an_exchange_under_a_global_locale` and
`jobs.LeavingOrDying.a_global_locale_does_not_turn_a_death_into_leaving`.

An independent check read the fix and reran the first case, which held.

## Cost

None.
