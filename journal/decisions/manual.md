# A manual that can be read

## The problem

At `82ee616` the README was 42 kB, of which 32 were known issues in the library's private words, ahead of the speeds. That list was kept
by hand. `docs/` was 194 kB, and mixed a user's reference with internals and with figures of older commits. It left facts to the journal,
which is not installed, so an install had about 90 dead links.

## What was chosen

| question | choice | what lost, and why |
| --- | --- | --- |
| Where a known issue is described | In its test's mark. A tool parses the scripts, and needs no build. | One table of issues, which every fix would have to edit. |
| Whether the page names the tests | No. Search `tests/jobs` for a row's first words. | 112 names would add about 8 kB to its 16. |
| Links in an install | Installed pages link only to what is installed, and a test checks a prefix and the package. | Installing the journal, 1 MB that links on into the source. Rewriting links, which leaves two texts. |
| Internals | A README beside the code. | Keeping them in `docs/`, among what a user looks up. |
| Pages' names | Those that remain are unchanged, since messages and headers name them. | |

## What it came to

The README became 5 kB, and `docs/` 114 kB, where the aim was 95. The wrong guess was that rewriting would halve the text. It was
already terse, and plain words are often longer. Most of the gain came from moving text: internals to the code, the benchmark's details to
`workloads/`, and old figures to [one entry](../measurements/figures-up-to-82ee616.md).

A script then looked for each of the old pages' sentences in the new ones. Of 2,011, 1,457 stood unchanged. Those of the rest that shared
under 62% of their words with every new paragraph were read again, and about 20 dropped facts and reasons were put back. The worst was that
processes started by hand on real wiring must turn emulation off.

## With the new features

`docs/` is now 171 kB, against an aim of about 110, and the README 6.6. The pages on batches, checkpoints, spares, named runs and four ports are 29 kB of that, and the same features added settings, promises, words and figures to the rest.
A second pass looked for what is said twice, and an independent check found only 2 kB. Moving more of a user's reference out of `docs/` would meet the figure and help nobody, so it was not done.

## The rewrite for 0.4.0

`docs/*.md` had grown to 241 kB, and a newcomer had no page with a whole program. The earlier passes had shortened sentences, which made them hard to read and gained little. This one removed cases from the pages instead, and wrote what was left in whole sentences.

| what was cut | where it went, and why |
| --- | --- |
| Rules for rare layouts and races: tie-breaking disks, stand-ins, closed names, what a second process does with standard input | To a README in each layer's folder, in their old words. They still hold, and a developer must keep them, but a user who follows the short rule never meets them. This is most of the cut, and it has a cost: those pages are not installed. |
| Each language's spelling of each call, which was on six pages | One table in `languages.md`. The headers have the rest. |
| Comparisons with older versions, and secondary tables | [The figures' entry](../measurements/figures-of-934770fa.md#figures-that-the-manual-had-until-040). |
| Limits, programs' errors and compilers' bugs among the known issues | To their topics, by hand. Generating them there was considered, but most were already said in the text, so it would have said them twice. Their tests keep their marks. |
| Private words: newcomer, senior, stand-in, era, inquest, founding | Replaced or left out. `src/README.md` explains those that the code uses. *Host* and *in vain* stay, since messages print them. |
| The changelog's lists of features and of fixed losses | Dropped. `journal/bugs` has each loss. Every upgrade step and fixed wrong answer stays. |
| Five tables in `results/` of each case of `benchmarks/choices`, 4.0 MB | Removed. Entries quote only their summaries, and `53782fb5` has them. Every other file is in a folder that an entry cites. |

The fifteen promises were split into lists and otherwise left alone, so their page shrank least.

The tutorial's model kills its own rank in a given step, if it finds a file. `--faults` would have been the product's own way, but its times race the program's length, in CI and on a reader's machine alike.
