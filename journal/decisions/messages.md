# Messages between ranks

This is their design, which [a Spin model](../../tests/model/messages.pml) checked before it was built, and what building it changed. [The manual](../../docs/messages.md) has the promise.

**The problem.** Real models trade their halos by sends and receives, with tags and wildcards, and Gridcast had only collectives. A message has no number and no commit.
Yet it must outlive cut links, never cross a death or a save, stay within bounded memory, and share links with plans that borrow them.

## The protocol

**Ranks match, and nodes only carry.** A wildcard may match a message from the same node or from another, so one place must see both. A node's ranks should trade without the node, so that place is the receiving rank.
It matches whenever it is in the library, **in a collective too**.

Two nodes that talk have one ordered *stream* each way, for all their ranks and communicators. Its reader takes every envelope at once, and puts it in the rank's ring, or in a queue behind a full ring.
A rank of the same node writes to a ring itself.

| envelope | meaning |
| --- | --- |
| `whole` | A short message, within its sender's credit. The send is over at once, and the node keeps the bytes until the other node has them. |
| `offer` | Any other message, without its bytes. It goes at once, behind the sender's earlier envelopes. Its send stays open, so offers cost a fixed amount for each open request. |
| `matched` | Back: send the body. It goes on **a channel of its own**, into the receive's buffer. |
| `unwanted` | Back: the body has all come, or the message was too long. That ends the send. |
| `credit` | Back: a short message was received, **or dropped**. Credit is between two processes, so none goes to a dead sender's successor. |
| `watch` | From a receive that has to wait, once in a life: say when you have left. An offer asks the same. |
| `last` | The answer, from the leaver's node: that was all. Receives from that rank, and offers to it, give `mismatch`. |

The first two bear the communicator, both ranks, the tag, the size, and two stamps: the sender's *life*, and how many saves it has called.

**Lives.** Each change of a communicator's members, and each era, begins its next life. A rank first *hears* of that, and later *has the outcome* of the collective that failed for it, or has restored.
On hearing, it fails its open sends and receives, closes their bodies' channels, and drops earlier messages. Until it has the outcome, new ones fail too. It keeps a message of a later life, and matches only its own life's.
A new map only reroutes a stream. A new process at either end begins it afresh.

**Saves.** Each rank counts what it has sent less what it has received, in this life. A message is received when its receive has its outcome. A save adds the counts up.
It is refused if the sum is not 0, or if any rank has received a message whose sender had already called this save.

**Leaving.** A receive gives `mismatch` once every rank that it could take from has said `last`, and the ring is read up to there. That word counts only in the life in which it was asked for.

**Links.** Envelopes and bodies are relayed data, which borrows nothing. Before a job's first message crosses a link, its node asks for a decision, which makes the grid shared for good. Real links without routers need none.
Messages then wait during a lease, as other communicators' data does. A lease begins only once all members have called, so it ends whatever messages do.

**Invariants**, which the model checks:

1. A receive takes a message once, whole, and only if it fits. It takes the sender's first that it could match, and no earlier receive could have.
2. A receiver holds no bytes but those of short messages within their sender's credit. No credit is lost.
3. No message crosses a change of members, and no buffer is touched after its outcome.
4. A save is refused if, and only if, a message crosses it.
5. `mismatch` is given only where no message can come.
6. No message shares a link with a plan that borrows it.
7. When nothing more can happen, nothing waits that could have ended. That holds for all but a late rank's own messages, and whichever ranks have called a collective.

## What the model searched

Its programs have no script. They send, receive, save, leave and call in any order, and may stop at any moment. So the last invariant covers every deadlock that is not the program's own.
`tools/check-model messages CASE MESSAGES` found no error in these. The tests run each single case with two messages, and two of the sums with one.

| case, with three messages | states | | case, with two | states |
| --- | --- | --- | --- | --- |
| `order` | 4,253,697 | | `changes` | 309,843 |
| `losses` | 326,781 | | `changes+saves` | 6,787,147 |
| `late` | 498,181 | | `leaves+changes` | 22,738,251 |
| `saves` | 1,476,889 | | `order+changes` | 6,657,079 |
| `leaves` | 2,464,279 | | `late+changes`, `borrows+changes` | 3,554,879 and 3,432,397 |
| `borrows` | 432,445 | | `losses+` each of `changes`, `leaves`, `order`, `late` and `borrows` | 119,903 to 926,519 |

All cases but `late` at once, with one message, **did not finish**: it had no error in the 21 million states that 3.5 GB held.

## Wrong designs

**The model refuted my own design once**, when I combined two cases. A rank's word that it has left bore no life. Rank 2 has the outcome of a change, sends, and leaves. Its word crosses shared memory before rank 1 has heard of the change.
So rank 1's wildcard gives `mismatch`, with a message waiting, where it should give the change. That is now one of 40 planted bugs, each of which `tools/check-model bugs messages` finds.
I read the assertion that each breaks. The table has the plainest case, which need not be the first that Spin meets.

| design | counter-example |
| --- | --- |
| A save only adds up the counts | One message was sent before the save and is still on its way. Another was sent after `start_save()`, and received before the receiver's. The sum is 0. |
| It does not count, counts a match as received, or keeps its counts over a change | A message crosses it, or its body does. Or the dropped messages refuse every later save. |
| One offer at a time goes to a peer | The receiver waits for the second message's tag, and the first is never matched. |
| Short messages and offers are matched apart; or the latest message or receive is taken | A later message passes an earlier one. |
| Bodies share the stream, or the stream waits for a rank's ring | A stopped rank does not copy its bytes, and the other rank of its node gets nothing. |
| Short messages need no credit, or a body moves before its match | A late receiver holds any amount. |
| A rank matches only while it waits for a message | It posts a receive and enters a collective. The sender's long send must end before it can call. |
| Routers pass only their own collective's data, as they do until the grid is shared | A node has begun the collective, and holds back the message that another rank needs in order to call it. |
| Messages just go, without that decision | With only the world, a plan borrows links without asking. It meets the message there. |
| Links are lent before all have called; messages ignore a lease; or the borrower does not wait for empty links | The same deadlock, and the same conflict. |
| A change drops all that is there, and no message bears a life | A quicker rank's new message is dropped. Or one that was on its way is received in the next life. An open receive may also take one from the next. |
| A rank goes on before it has the outcome; receives stay open; or a body outlives its receive | A call waits in the wrong life, or a returned buffer is written. |
| A dropped message keeps its credit | That pair has less after every change. |
| A newcomer inherits the stream | Its first envelopes count as repeats, and are lost. |
| The news that a rank has left fails receives at once | It passes that rank's last message. |
| One leaver fails a wildcard; or nothing fails a receive, or an offer, for a leaver | A right program fails, or a wrong one hangs. |
| A message that is too long is written, or its sender is not told | A buffer overflows, or the send hangs. |
| Envelopes are taken as they come, or twice; a lost one is not asked for; a new map sends nothing again; or a receive ends before its body | A message is out of order, doubled, lost or partial. |

## What the model leaves out

- Only one direction loses packets, a body is one packet, and credit returns at once. `stream.pml` has windows, and a link's own resending.
- It has one communicator, one change, one save and one collective. A decision is one step. No rank sends to itself, or has threads. A wildcard must not give `mismatch` while its own rank could still send.
- Two borrowers, idle spares that relay, and `TransitAccount`. A stream needs a label of its own there, so that it always gets its next packet in.
- A send or a receive inside a batch is `refused` by its own rank, and fails the batch. A message spoils [a replay's record](replay.md).
- Probing and cancelling, which MPI needs. Both act on the receiving rank's own lists, which is another reason to match there.

## What building the node's side changed

| the plan | what was built, and why |
| --- | --- |
| New commands lend a body's buffer | A body is an ordinary call on no communicator. So loans, staging and taking buffers back from a stopped leader needed no change. The send lends its buffer with the offer, so the body moves while its sender computes. |
| Leaving is spread to all nodes | Only those who wait ask. Every job ends with all ranks leaving, which would have cost the square of their number. A wildcard asks one member at a time, since one that stays is enough. |
| A `declined` envelope | `last` does that too. |
| The body's last credit ends the send | A new map may drop that credit after the reader has gone. `unwanted` is in the stream, which sends it again. |
| After a new map every writer waits for its reader | A reader that never got a stream's first packet does not know of it. So a writer with no credit yet goes on by itself. A packet may then come twice, which is harmless where nothing is borrowed. |
| A save's count is in `called` | Its label is full. Its 23 spare bits would have let 8,388,608 unreceived messages pass. So a packet of its own goes ahead of it, up the tree or in the rounds, and only where the count is not 0. |
| Every stream and body runs in each advance | Only those that have had a packet, or whose turn it is at the port. Messages and collectives take turns at it by who sent last, since turns by advance can fall into step with wake-ups that send nothing. |

A stream asks for credit every 64 packets. By bytes alone, its writer would keep thousands of short packets for each idle peer.

**One channel.** Moving resending and credit out of `Execution` changed no packet in 180 schedules of three families, and added 0.1% to the instructions of twelve.
Two builds' `HASH_PACKETS` differ wherever a custom operation runs, since its signature hashes the function's place. I first took that for a change, and had to fix the signature in both builds to compare them.

**What the campaign found.** Its ranks draw the same messages, and receive them in ways that cannot deadlock, so any hang counts.

- A node sent mail after its farewell, and broke an assertion.
- An offer to oneself was still counted as coming after its life had ended, so a later wildcard never gave `mismatch`.
- After a replay, the newcomer's messages bore no save and were dropped, and its count of 0 refused every later save.

One schedule of 272 nodes ran over its limit of CPU time on a crowded host. Its profile was the test's own checking of collectives' buffers.
Three kinds of hang were the test's own, and a real program can make each. It put its receives off until after a collective, which then told of a change: the messages were gone.
Newcomers waited with wildcards for ranks that had given the communicator up, and so for each other. And one did so while its fellow waited in a collective for it.

## What building the rank's side changed

| the plan | what was built, and why |
| --- | --- |
| A save's stamp counts the saves called | It is the number of the save's first step, which all ranks share and which only rises. A restore that no death called for drops what bears an earlier one. It is refused while a message is open, since a quicker rank's next message could match an old receive. |
| Credit returns at once | It returns with the next short message the other way, or alone once half is owed. A write of its own came before each answer of 16 kB. |
| Rings as in `shm_ring` | Records lie in the ring itself, and a waiting rank watches the line that will bring the next. A reader looks only at rings that were ever written, so a job without messages touches none. |
| `HangWatch` counts waits | A node cannot see them, so a rank tells it of those over 250 ms, and of its tests as often. |
| A wildcard gives `mismatch` once all have left | Only in a wait without a timeout, in a program with one thread. Otherwise its own rank might still send. Python waits in slices, and so vouches for that itself. |

**Times**, from `benchmarks/messages --runs 3`, in microseconds one way. **The host had over 80 runnable threads on 32 cores**, and single runs differed by up to three times, so these only show where the gaps are.

| | Open MPI | Gridcast | ratio | aim |
| --- | --- | --- | --- | --- |
| Within a node, 240 B | 0.59 | 1.09 | 1.9 | 4 |
| Within a node, 1 MB | 91 | 55 | 0.6 | 0.8 |
| The same, swapped by requests that copy | 93 | 109 | 1.2 | |
| A neighbour over TCP, 240 B | 9.0 | 12.2 | 1.4 | 1.2 |
| The same, tested in a loop: before, and after | 9.0 and 8.5 | 75 and 11 | 8.3 and 1.3 | |
| A neighbour, 16 kB: before credit rode along, and after | 12.7 and 10.3 | 23.7 and 16.3 | 1.9 and 1.6 | |
| A neighbour, 1 MB | 201 | 2,900 | 14 | |

Each test used to hand the node back to its own thread. A leader whose tests are under 50 us apart now drives it.
The last row is **not mended**. It is the link threads' wake-ups, at least on that host: in one pair of runs 1 MB took 1,990 us with them and 390 with `--link-streams 0`, and 600 kB, which uses none, took 220.
In one run, 240 B by way of a relaying node took 27 and 43 us, where Open MPI took 16.5 with no relay.

**My mistakes.**

- A rank read its rings while it waited for admission, before it knew its own number. So a quicker rank's first message bore another sender.
- The node's word of an eviction ended whichever incarnation was current. A local rank may have gone on to the next by then, if its leader was stopped. That hung jobs that sent no message.
- I made counts and credit outlast a replay, and took that out again once any message sent all ranks back.

## Times on an idle machine

`benchmarks/messages node neighbours --runs 1`, three times on 32 idle cores, at `85c1408c`. These are blocking messages' times over Open MPI's, which itself varied up to 2.5-fold.

| case | by default | with zero copy |
| --- | --- | --- |
| Within a node, 16 kB | 1.0 to 1.5 | 0.4 to 0.9 |
| Within a node, 1 MB | 1.5 to 2.1 | 0.5 to 1.7 |
| To a neighbour, 240 B | 1.3 to 1.7 | 1.2 to 2.2 |
| To a neighbour, 1 MB | 0.7 to 1.8 | 0.7 to 1.8 |
