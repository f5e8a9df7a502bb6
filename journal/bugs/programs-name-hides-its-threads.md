# A program's name hides its threads

## How it showed

An independent check of the clients found it. One thread made a long blocking sum on a buffer that another thread's
exception then destroyed. Named `model`, the program got 2. Named `gridcast-model`, it got -6 as a success on all ranks.

## Cause

A thread inherits the program's name, and `os::program_has_another_thread()` takes each whose name begins with
`gridcast-` for the library's. So the call made no copies.

## Fix

A thread that has the main thread's name is the program's, however that begins.

Knowing the library's threads by their ids lost: a thread runs before it can give its id, and after it has taken it back. So a program that itself names a thread `gridcast-...` still hides it.

## Test

`jobs.ProgramThreads.whatever_the_programs_name`.
