# A first host that stands by offers no input

An independent check of the launcher found it by reading.

**How it showed.** A new run began with a standby for its first host. Rank 0 read standard input, and waited. The first host came, with or without an input, and stood by. Rank 0 still waited. With no input anywhere, `b901ad5f` ran.

**Cause.** The first host tells of its input in `InputGiver::for_start()`, and a machine that stands by starts nothing.

**Fix.** The first host's standing in the roster tells of its input, and launchers that know of none take that. An empty one ends the read. Any other ends the attempt, and that host has its place in the next.
A machine that lacks a file which was only offered now refuses rank 0. It gave it an input on which reads fail, and a program may take that for the end.

**Cost.** A first host that comes with an input ends the job or attempt even if rank 0 never reads. The launcher cannot see whether anybody waits on a pipe.

**Test.** `jobs.AFirstHostThatComesLate.ends_the_wait_for_input_though_it_only_stands_by`.
