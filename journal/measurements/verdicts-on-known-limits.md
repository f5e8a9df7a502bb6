# Verdicts on the known issues of identity, output and security

| what happens | verdict |
| --- | --- |
| Jobs have one name, command, folder and variables, and a machine that misses one joins the next. | A breach of a rule that `cluster.md` states, with its marked test. Impossible to tell, by 1 below. |
| A restore or a message misreads a changed type or layout. | A breach of a rule that `checkpoints.md` and `messages.md` state, now with a marked test. Impossible to tell, by 2. |
| Faulty memory, or a collision of checksums, goes unseen. | Impossible, by 3. |
| Results that were not synced before `finish()` go with their machine. Without `finish()`, a late death ends the job. A stop closes no other thread's files. | Breaches of rules that `checkpoints.md` and `spares.md` state. Impossible to mend in the library, by 4. |
| A crash loses the buffered output of ranks after a machine's first 256. | Open, with `jobs.ACrash.loses_no_line_of_a_machines_last_rank`. The attempt is 5. |
| A line of over 16 MiB may be broken. | Impossible in bounded memory, by 6. |
| Recordings go with an emptied temporary folder. | Open, with no test and no attempt. `--state` keeps them elsewhere. |
| Data is readable on the wire by default. | A choice that `security.md` states, and `--encrypt true` ends. As the default it was [measured](../decisions/signing.md): 1.76 of the main job's bound over TCP, for 1.46. That was not run again. |
| Greetings, `status` and launchers' messages are plain even with `encrypt`. | Open, with `jobs.WithEncryption.a_jobs_name_is_not_overheard`. Nothing was built: see 7. |
| Long frames may be signed with an altered VMAC. | Open, with no test, since no forgery is known. GMAC alone was [measured](../decisions/tags-without-avx512.md): long calls take up to 38% longer. `--vmac false` pays that. |
| A leaked key opens old recordings. | [Fixed](../bugs/a-leaked-key-opens-recordings.md). |
| A weak key can be guessed from a handshake. | A breach of the rule in `security.md` to use 32 random bytes. No test of one sample can tell the hash of a weak phrase from those. |
| A launcher keeps a copy of the key, and `JoinOptions::exchange` carries it. | The copy is the user's alone, so 9 covers it. For `exchange`, ranks that share no secret must take each other on that channel's word, so whoever controls it can pose as one. A mere listener could be shut out by a key exchange, which was not built. |
| A stranger takes a port that no launcher holds, or forges resets. | Impossible, by 8. `encrypt` keeps the data from that stranger. |
| Key holders and the user's own processes are trusted. A node that is resumed twice votes twice. | Impossible, by 9. To resume twice also breaks a rule of `security.md`. |
| The folders above the state folder can swap it. | The swap is impossible to prevent, and was tried: see 10. A race between a node's check and its write is suspected. |
| `bench` turns address randomization off, and `join()` patches `exit()`. | No failure is known of either. Both touch only the job's own processes, and have switches: `--randomize-addresses` and `exit-hook`. |

1. **The missed job.** The correct twin is one job in which each rank reads its own file, and the files differ. The marked
   test's job is that twin, to the letter. The two differ only in what each script ran before. A machine that skipped a job,
   or lost its launcher before it met anybody, has told nobody of it. A count of starts on each machine would differ for a right
   job too, once one launcher had been started twice. [The other options](../decisions/runs-never-mix.md#members-of-an-ensemble)
   refuse the same command tomorrow. To refuse both is to refuse ranks that read different data.
2. **Changed layouts.** A C program gives a name, an address and a size. Two builds that differ only in what the bytes mean give
   the same three. So do C++ structs whose two doubles change places, down to the name of their type and the types of their members.
   The correct twin is any other rebuild, such as one that mends a bug, and a restore must allow that. To refuse both is to tie a
   checkpoint to one build. A message is the same, with no name.
3. **Faulty memory.** A bit that flips in a rank's input before the library reads it, or in its output afterwards, leaves what a
   right run on other data leaves. A check from end to end could cover the bytes that nodes only pass on. A float sum or a custom
   operation can be checked only by making it again on another node. And since there are more inputs than checksums, some
   collide at any length. A longer one only makes that rarer.
4. **The end of a job.** The library does not know which files are results, and cannot reach bytes in a program's own buffers or
   on its other threads. `sync()` would reach the rest, but waits for every user's writes to every disk, a hung one too, and saves
   nothing if the disk goes with the machine. Without `finish()`, a rank that dies after its last call looks the same whether or
   not it has written its results.
5. **Buffered output.** A rank printed one line and was killed, as the first and as the last of 260.

   | the program | first rank | last rank | last, under `stdbuf -oL` |
   | --- | --- | --- | --- |
   | C, or `std::cout` | kept | lost | kept |
   | gfortran | kept | kept | kept |
   | Python | kept | lost | lost |
   | `std::cout` that is not synced with C | lost | lost | lost |

   So no one remedy works. The launcher would have to preload a library into every rank, and set a variable for each other runtime.
   More terminals would work, but Linux has 4,096 for all users, and a full machine of the main job would take a quarter to a half.
6. **Long lines.** A rank may print half a line, and then wait in a call for a rank that is printing. To keep both lines whole, the
   launcher must hold the second rank back, which hangs the job, or keep all that it prints. The break comes with a warning.
7. **Plain greetings.** The one-time keys would give a greeting a cipher in a few lines. But releases would then no longer read each
   other's greetings, which is how a refusal names both versions. Launchers have their own protocol, which would need the same.
8. **Ports and resets.** A free port belongs to whoever binds it first, and only a process that stays can hold one: that is the
   launcher. A stranger who passes the calls on is a proxy, which must work. Whoever is on the path can also drop all packets, and
   a node that is cut off must be evicted, so to distrust resets would only make that slower.
9. **Trust.** A user's process can read the key's file, and any secret that the job could use in its place. Two copies of one memory
   image have the same keys, nonces and votes, so each can send exactly what the one node could have sent. A majority that hears
   only one copy cannot tell. Agreement among nodes that say two things needs over two thirds of them, and so would give up a job
   that has lost a third.
10. **A swapped state folder.** Whoever can write a folder can rename what is in it. Under a running job, the state folder was replaced
    by another user's link to their own folder, and a rank was killed. The three survivors said that the folder belongs to another
    user, and wrote nothing there, since a node checks before each write. A swap between that check and the write was not tried. A
    descriptor held from the start would close it, but could not follow a folder that has been emptied and made again.
