# A late wait for a save loses the job

## How it showed

An independent check of the clients found it. A model waited for each started save just before the next. After a death
and a restore, that wait gave the survivors `restore_needed` again. They restored while the newcomer saved, and all got
`mismatch`.

## Cause

The manual says to wait only for requests that write into the state, and to answer `restore_needed` with a restore. But
any request keeps its failure beyond the restore.

## Fix

None. The manual now says to wait for or drop every request first. These were weighed, and the last was built:

| option | verdict |
| --- | --- |
| Have the late wait succeed | It would confirm a save that never happened. |
| Give it another error | One call would have two outcomes, and the manual's loop exits on any other. |
| Refuse a restore while a request has not given its outcome | It ends programs that never look at that request, which work today. |
| Have the second restore fail the newcomer's call with `restore_needed` | It was built on [a call that ends the era](two-places-pass-for-one.md), and taken out again. While the survivors fail in their late wait, the newcomer starts a save, which fails too. After the next restore the roles are swapped, for ever: the test's four ranks printed 1,319 such failures in 3 s. So no fix is possible while the late wait gives `restore_needed`, and promise 1 allows it nothing else. |

No other choice of the failing call ends that. Once some ranks hold a failed request and the others none, each round begins with the same sum. If it fails, nothing has changed.
If it succeeds, it does so on all. The former then take their old failure, and the latter start a save that can only fail, with no call in between. So the two kinds never become one.

A second look weighed two more, and built neither:

| option | verdict |
| --- | --- |
| The restore takes the request's place, so the late wait gives the restore's success, with `saved()` false | The job would live. But a program that then removes its older inputs would trust a checkpoint that does not exist, so a loud failure would become a silent one. |
| End the newcomers whose call meets such a restore | The two kinds do become one, since a new process holds no request. It costs a spare, and a majority if most survivors had waited in time. |

A third attempt came with [one life for a message](../decisions/one-life-for-a-message.md). A rank that answers a late `restore_needed` with `restore()` now sends all back, at most eight times between two saves.
That mends every program in which the others hold no request over that second restore, such as one whose rank 0 alone keeps a receive open. With a save it goes as above, since all ranks start one.
The roles swap until the count is used up, and all then get `mismatch`. That the request "may be dropped" does not help, since the program has not dropped it.

One design would work: the survivors record all results until their late wait, and then repeat those calls alone, as a replay does. It needs a program that repeats itself, which this one has not declared.

## Test

`jobs.ALateWaitForASave.does_not_lose_the_job`, a known issue.
