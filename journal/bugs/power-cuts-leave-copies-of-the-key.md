# Each power cut left a folder with the key

## How it showed

An independent check killed a launcher together with its watcher, five times. Five private folders stayed, each with the key and the environment.

## Cause

Only the watcher removed the folder.

## Fix

A launcher first removes its user's folders that nobody has locked. It takes only those with a mark that is made after the lock, and that names the
folder and the host. So it leaves alone one that is just being made, a person's copy, and another machine's in a shared temporary folder.

## Test

`tests/jobs/endings/job_ends_test.py`: `APowerCut`.

## Cost

One listing of the temporary folder at each start. Folders that earlier releases left have no mark, and stay.
