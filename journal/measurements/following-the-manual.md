# Following the manual once more

An independent check, on a heavily loaded machine, so no time here means anything. Each ran once.

| what | commit | result |
| --- | --- | --- |
| `tools/check-packages --timesteps 2`: the `.deb`, and `pip` from a git URL | `e850f5f0` | Both ran the main job on 1,024 processes, the ocean through a death, and all four languages. Crypto++ is linked in, so the package's dependencies stand. |
| The README's commands but `make test`, on a fresh clone | `3210dc2f` | They worked. |
| One model in C, Fortran and Python: batches, exchanges and exact sums, with spares, four ports, two ranks a node, disks and a restart | `9997268f` | The bits of an undisturbed run. |
| It as a named run on five launchers: a retirement, a lost machine, a standby, two stops and a lost disk | `9997268f` | Likewise. |
| A named run and an ocean that a build of `0be8b8c2` had stopped | just before `8b2d812a` | Both went on to the undisturbed bits. An ocean of `82ee616` went on too. |
| 87 ways of saving a workload, settings, hosts, wiring and a key | `9997268f` | None was misread. An empty settings file means the defaults. One case, a key in a folder with spaces, was spoilt by the check's own quoting. |

It found [one wrong answer](../bugs/python-restore-misreads-an-array.md), a false warning in C at every restore, and a `checkpoint-folder` that was ignored in silence. All three are mended.

Left as they are:

- `create` takes a program that does not exist, and `create --from-checkpoint` takes another grid. Only `resume` then fails. A refused restore changes no checkpoint.
- After `create --from-checkpoint`, `resume` counts one attempt as in vain, and waits a second.
- `--checkpoints disk` with no folder fails in the ranks, and not with the launcher's 2, since a program may give the folder as it joins.

**The manual stays at about 169 kB, against an aim of 110.** Some 5 kB of corner cases went to pages beside the code, and plainer wording and missing limits put some back.
What is left is mostly rules and limits that a user can meet, which would leave the installed manual if they were moved.

## The package of 0.4.0, as a newcomer

An independent check, by a model that had read none of the sources, laid the `.deb` of `e4f06dac` over `/usr` in a mount namespace. Each step ran once, at a load of about 70.

| what | result |
| --- | --- |
| The README's program, and all six parts of the tutorial | As written, to the last digit. |
| MITgcm's gyre, unchanged, for 300 steps on four ranks: undisturbed; a rank killed; one of three launchers killed with its ranks | The same last pickups all three times. |
| Listing, verifying, copying, going back, releasing, an archive as the source, another grid, and reading from Python and Fortran | They worked, but for the first trap below. The C and C++ lines were not typed. |
| The snippets of Python and Fortran, and their four examples | They worked. |
| 23 ways of saving MITgcm's `data`, five of a host file, and five of typing a grid | None was misread. An empty `data`, UTF-16 hosts and grids such as `2X2` are refused, with the cause. |

| trap | what was done |
| --- | --- |
| `create --from-checkpoint --any-grid` succeeds, but each attempt is refused unless `resume` has the flag too. | The page says so. |
| The installed README begins with `make build`, and the package has no Makefile. | It sends such a reader to the tutorial. |
| The MPI page says to kill a machine, but not how to have several on one. `$RUN --machine 0` gives the flag to the model, and the launcher then asks for that flag. | The page has the commands, and the message says where the flag goes. |
| With the wrong number of ranks, MITgcm prints `STOP ABNORMAL END` and exits with 0, and so does the job. | The page says both. |
| The Fortran snippet has no types and no join. Guesses from C++'s names fail. | It has them. |
| The tutorial's first failure speaks of maps, and its last two examples need a flag that it did not name. No page showed a checkpoint's name. | Each has a line. |
| Under `--mpi`, a spare logs that it `takes over` a killed rank, though the attempt ends. | **Only documented.** The node that logs it does not know of MPI. |
| A trial's pickups make `--prepare` fail, as the page warns. The run tries ten times, for 100 s, before it gives up. | Left. Its first message names the cure. |
| A mistyped `--source` is taken for a folder, so the answer is that the folder "holds a run already". | Left. It changes nothing, and asks for a checkpoint's name. |
| A refused restore is `(restore)` in the ranks' lines, and `(barrier)` in the launcher's. The line that ends an attempt can give one death twice. | Left. |
