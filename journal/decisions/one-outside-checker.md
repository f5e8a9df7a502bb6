# One outside checker

At `82ee616` two programs checked the promises from outside: `audit/` (4,682 lines) and `audit/history-check` (3,897, in no CI). Each had
its own client, record, judge, forgeries and driver, so each change of interface had to be made twice. Nothing noticed when the second went
stale: its set piece `slow_operation` failed, since custom operations take turns.

| option | for | against |
| --- | --- | --- |
| Keep `history-check` | Kernel faults, ranks started by hand, 35 set pieces | Its client judges its own bytes. It has no machines, no long calls and no run without faults to compare. |
| **Keep `audit/`** | Results are worked out again by NumPy. It builds against the install, and is in CI. | It lacked what the tables below list. |

The driver that starts ranks by hand became a stand-in for `gridcast run`, as `machines.py` already was. It takes the launcher's flags and
faults and writes the launcher's events, so any scenario can be played by hand and every check reads either record.

## Where each check went

**Bold** ones are new. There were 52 forgeries and 28, and now there are 78.

| `history-check` judged | now |
| --- | --- |
| A1, A9, A10: every byte in and around the buffers | `exact_result`, `nothing_partial`, `buffers_given_back`; **`all_types`** adds every type with every operation |
| A2, A5: one outcome; members have called | `one_outcome`, `all_called` |
| A5: two incarnations with one outcome | **`one_holder`** |
| A7, A8: the same bits | `same_bits`, **now on every allreduce**, with sums and products of all four float types that round |
| A15, A16: thin tori, large elements | `exact_result`, `long_result`, **with elements of 256 KiB in `mixed-operations-*`** |
| O1, O2: order | `order`, **with up to 12 requests open, and waits for the newest first** |
| O3: numbers and successes | `order` **with `Request::sequence()`**; `admission` **also as a communicator closes** |
| O5: a request's copies | `exact_result`; **`buffers_given_back` watches the output** |
| M1, M2, M3 | `no_silent_change`, `root_gone` |
| M5: no rerun, no healthy link cut | `no_reruns`, **`healthy_links_stay`** |
| M6, M17, E1: no needless eviction | `only_delays`, `excuses_lapse`, **`short_faults_evict_nobody`**. A starved host is no longer an excuse, only reported. |
| M7, M20: progress | **`outcomes_keep_coming`** |
| M9: endings are final | `order`, **`endings_are_final`**, **two claims round each `rejoin()`** |
| M10 | `majority_needed` |
| M11, M13: admission | `admission`, **`newcomers_are_told`** |
| L1, L2 | `no_conflicts` |
| L5, L6: memory | **`memory_is_bounded`**, **`memory-during-a-wait+pauses`** |
| H1, E7, J2, J3: the job ends well | `no_hang`, **now with temporary folders** |
| H2, H3 | `mismatch_named`, `refusal_named`, `subtle-mismatches`, `wrong-calls` **with a root that is no rank** |
| H4, H5 | `late_named`, **`deadlines_are_kept`** |
| C1, C4: splits, places, `members()` | `splits_as_asked`, **`places_are_right`**; **`nests`** adds splits of splits |
| C3, H8: subgroups | `subgroups_agree`, **`subgroups_fail_alike`**, **`subgroups_fail_for_a_cause`**, **a claim on a name that is used again** |
| E5: a child's calls throw | **a claim of the order `fork`** |
| T5 | **`healthy_jobs_are_quiet`** |
| 35 set pieces | **`audit/pieces/`**, with the same stories and limits. `slow_operation` is now two, of which the one beside a custom operation is a known issue. |

## Where each kind of fault went

| `history-check` had | now |
| --- | --- |
| Ranks by hand; the kernel's cuts, stalls, losses, resets, flaps, slow and crawling links and ports | `by_hand.py`, `kernel_links.py`, `fault_dice.py` |
| Six kinds of disk; a full standard error; busy loops on one core | `disks.py`, `slow_reader.py`, `mixed-starved-*` |
| Seven ways to end in mid-call, forks, slow operations, shared scratch space, exceptions | `client/orders.hpp`, `add_through_scratch`, `throws` |
| Kills of a rank, a node or a row; pauses of a rank, many nodes or the launcher; partitions | `fault_dice.py`. Even splits stay in `even-halves` and `long-split-for-a-while`. |
| Its families | `mixed-*`, under the same names. `mixed` is `everything`; `churn`, `memory` and `large` had their like. |

One kind is lost. The old driver had the kernel change bytes of packets, which the kernel refuses in a user namespace, and the audit
needs no root. Corruption stays covered by `bad-wires` and by the launcher's `corrupt` fault, but not for ranks that are started by hand.
It has since been [put back](../measurements/changed-tests.md#putting-the-rest-back), and so have victims that are drawn at each fault.

The old driver asked, at each fault, whether a majority would be left. The new one draws a set of victims beforehand, so a job strikes
fewer different nodes, but an eviction of any other node is a breach at once.

## The first run

On `82ee616`, at a load of 60 to 85 on 32 cores: 36 mixed jobs and 36 set pieces. The old checker failed three set pieces, and the
same three fail now, as known issues. One job, `mixed-recurring-0`, breached `late_named` twice: four links kept failing, recoveries took
3.6 and 4.3 s, and a rank that was 200 ms past a deadline of 100 ms went unnamed. That fits the known issue of slow surveys, though
the surveys were not counted. The job and the check stay as they are.

A second run, of every small scenario, found two mistakes of the audit's own: that refused rule, and `subgroups_agree` did not let
a subgroup blame a node that was declared dead. No scenario had had both before.

A wrong guess: the first watch on a request's output reported early writes in calm jobs. The client's own `test()` had already given the outcome.
