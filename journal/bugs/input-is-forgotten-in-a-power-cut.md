# A named run forgets rank 0's input in a power cut

## How it showed

An independent check of the operator's tools gave rank 0 a thousand ones, and the sums were 1003. With no word from any launcher, the run then went on from its checkpoint with other sums:

- 3, after a power cut from which the first host did not return. A standby with no input took its place. With no power cut, that standby is refused.
- 1002 in the same story, if the standby's copy of the file lacked a line.
- 3, if the first host came back with no input, though the other two had it.
- 6 for 1006, though every machine had the input, if the next attempt began with rank 0 on a spare and the program read before `join()`. In a live attempt that is an error.
- 1503 with no power cut, if a line was added to the file and rank 0 was restarted.

## Cause

What rank 0 has read is known only in the launchers' memory (`launch/input/standard_input.cpp`). The mark `reads-input` is empty, so any input passes for the old one.
A machine goes only by its own disk's mark, which a standby never writes, and the first host goes by none (`InputGiver::lacks_marked_input`).
`open_afresh` compares only as many bytes as the file had at first, and not its size.

## Fix

A power cut now changes nothing of what launchers know. Each keeps that in its mark's name, and reports it with its disk, so any machine that enters an attempt has heard it before it starts a rank.
The rules for a machine's own mark and for the first host are gone. A file's size is compared at each start, and a short pipe that had ended is told from one that goes on.

`create --from-checkpoint` may be run on one disk only, so to remove the mark would not do: the others would teach it again. It writes one that outranks all earlier ones.
Facts in the file's bytes were rejected, since a damaged file would then bind a run that has no input.

## Cost

A named run whose input is corrected needs `create --from-checkpoint`. A file that grows is refused to a restarted rank 0, even if it is only inherited.
The mark follows rank 0's first read by a few of the launchers' ticks, and no checkpoint waits for it.

## Test

`tests/jobs/input/input_across_attempts_test.py`.
