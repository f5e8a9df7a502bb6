# Upgrades, installs and typed files

What a user of `82ee616`, `125991f3` or `0be8b8c2` meets in this release. Each of those commits was built, and wrote the files.

## Stored files

Only checkpoints and one small named run had tests. `tests/jobs/disks/earlier_releases_test.py` and `ocean_files_test.py` now keep all of these, and nothing had to be mended.

| file | seen |
| --- | --- |
| A workload of `82ee616` with every key, step and fault | The same 40 digests and the same bounds. No field of the result is gone. |
| Its result | The report has every timestep. The 96 files under `results/` are refused by both releases. The one whose message was read lacks `links`. |
| Its ocean's files, with one rank's away for a while | The ocean names the missing file and changes none. Once it is back, it goes on with the old bits. |
| Settings with 29 keys | The same job. |
| Recordings of a death (`82ee616`) and a takeover (`0be8b8c2`) | The same story and trace. |
| A named ocean on three disks, stopped at a checkpoint by `0be8b8c2` | It ends with the bits of that commit's undisturbed run, also with a disk lost. |
| An ocean stopped so by `125991f3`, which had no names | The same bits at that step. It can be named, and then finishes. |

## Programs

The old examples run in all four languages, the ocean through a death too. So does the old Python test of every call, and the old Fortran one as a binary.

| the changelog's break | what the old program gets | after its step |
| --- | --- | --- |
| A C++ binary | An undefined symbol | Runs |
| A request's operation that captures, or has a C context | `refused`, with what to write | Right |
| Fortran's untyped buffers and suffixed names | 12 compile errors in that test | Today's form of it passes |
| Ranks' arguments or variables differ; one command twice; `WORLD_SIZE` | A refusal that names the flag | Runs |
| A `/` in a name; a name that a later split took | `refused`; a warning | |
| A library and a command of two releases; a low `ulimit -f` | A message that names the cause | |

## Installs

The wheel had only the Python package and the command, so neither the main job's file nor the ocean was there. It now holds a whole install, and the environment is its prefix.

- **Wrong guess: one copy of the library is enough.** `pip --target` drops a wheel's `lib/`, so the package keeps its own.
- `pip install git+file://` of a *shallow* clone never ends: git's partial clone starts fetch after fetch, and had 10,000 processes after 14 minutes. `tools/check-packages` refuses such a checkout.

`tools/check-packages --grid 4x4 --timesteps 1` passed: from each install, with the checkout hidden, the four sums, the ocean with equal bits through a death, and the main job.
The main job also ran on 1,024 processes (`--scale 200`, one timestep) from the unpacked `.deb`, and from a wheel of a finished build. No result was wrong, and no link had a conflict.

## Files as people save them

Each sample was written again in ways that editors and hands do, such as other line ends, stray spaces and odd paths.

| file | variants | same result | refused, with the cause | changed on purpose | mended |
| --- | --- | --- | --- | --- | --- |
| Workload | 29 | 19 | 9 | 1 | |
| Settings | 29 | 22 | 6 | 1 | |
| Result | 49 | 23 | 10 | 16 | |
| Host file | 11 | 10 | 1 | | |
| Wiring | 10 | 8 | 1 | | 1: lines that end with CR alone. By reading, a byte order mark too. |
| Key as text, on one of two machines | 10 | 3 | 1 | | 6: other spaces at its end made another key. |

An empty settings file gives the defaults, and so a job of one rank, as it did in `82ee616`.
