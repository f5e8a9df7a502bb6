# A first host that stands by offers no input

An independent check of the launcher found it by reading. It is open.

**How it showed.** A new run began with a standby for its first host. Rank 0 read standard input, and waited. The first host came, with or without an input, and stood by. Rank 0 still waited. With no input anywhere, `b901ad5f` ran.

**Cause.** The first host tells of its input in `InputGiver::for_start()`, and a machine that stands by starts nothing.

**Test.** `jobs.AFirstHostThatComesLate.ends_the_wait_for_input_though_it_only_stands_by`.
