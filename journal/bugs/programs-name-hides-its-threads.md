# A program's name hides its threads

## How it showed

An independent check of the clients found it. One thread made a long blocking sum on a buffer that another thread's
exception then destroyed. Named `model`, the program got 2. Named `gridcast-model`, it got -6 as a success on all ranks.

## Cause

A thread inherits the program's name, and `os::program_has_another_thread()` takes each whose name begins with
`gridcast-` for the library's. So the call made no copies.

## Fix

None yet. The library could know its threads by their ids.

## Test

`jobs.ProgramThreads.whatever_the_programs_name`, a known issue.
