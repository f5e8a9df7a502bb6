# Messages between ranks

**They are not built.** This is their design, which [a Spin model](../../tests/model/messages.pml) has checked, and a plan for building them. Nothing here was timed.

**The problem.** Real models trade their halos by sends and receives, with tags and wildcards, and Gridcast has only collectives. A message has no number and no commit.
Yet it must outlive cut links, never cross a death or a save, stay within bounded memory, and share links with plans that borrow them.

## The protocol

**Ranks match, and nodes only carry.** A wildcard may match a message from the same node or from another, so one place must see both. A node's ranks should trade without the node, so that place is the receiving rank.
It matches whenever it is in the library, **in a collective too**.

Two nodes that talk have one ordered *stream* each way, for all their ranks and communicators. Its reader takes every envelope at once, and puts it in the rank's ring, or in a queue behind a full ring.
A rank of the same node writes to a ring itself.

| envelope | meaning |
| --- | --- |
| `short` | A whole message, within its sender's credit. The send is over at once, and the node keeps the bytes until the other node has them. |
| `offer` | Any other message, without its bytes. It goes at once, behind the sender's earlier envelopes. Its send stays open, so offers cost a fixed amount for each open request. |
| `matched` | Back: send the body. It goes on **a channel of its own**, into the receive's buffer. For a message that is too long, it says that none is wanted. |
| `declined` | Back: the rank has left, so the send gives `mismatch`. Its node says this. |
| `credit` | Back: a short message was received, **or dropped**. Credit is between two processes, so none goes to a dead sender's successor. |
| `last` | The sender has left, and that was all. It answers a node that has heard so, and has a receive waiting. |

The first two bear the communicator, both ranks, the tag, the size, and two stamps: the sender's *life*, and how many saves it has called.

**Lives.** Each change of a communicator's members, and each era, begins its next life. A rank first *hears* of that, and later *has the outcome* of the collective that failed for it, or has restored.
On hearing, it fails its open sends and receives, closes their bodies' channels, and drops earlier messages. Until it has the outcome, new ones fail too. It keeps a message of a later life, and matches only its own life's.
A new map only reroutes a stream. A new process at either end begins it afresh.

**Saves.** Each rank counts what it has sent less what it has received, in this life. A message is received when its receive has its outcome. A save adds the counts up.
It is refused if the sum is not 0, or if any rank has received a message whose sender had already called this save.

**Leaving.** A receive gives `mismatch` once every rank that it could take from has said `last`, and the ring is read up to there. That word bears a life too, and one of a later life does not count yet.

**Links.** Envelopes and bodies are relayed data, which borrows nothing. Before a job's first message crosses a link, its node asks for a decision, which makes the grid shared for good.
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
| `late` | 498,181 | | `leaves+changes` | 18,208,891 |
| `saves` | 1,476,889 | | `order+changes` | 6,657,079 |
| `leaves` | 1,491,799 | | `late+changes`, `borrows+changes` | 3,554,879 and 3,432,397 |
| `borrows` | 432,445 | | `losses+` each of `changes`, `leaves`, `order`, `late` and `borrows` | 119,903 to 926,519 |

The longest took 153 s. All cases but `late` at once, with one message, **did not finish**: it had no error in the 21 million states that 3.5 GB held.

## Wrong designs

**The model refuted my own design once**, when I combined two cases. A rank's word that it has left bore no life. Rank 2 has the outcome of a change, sends, and leaves. Its word crosses shared memory before rank 1 has heard of the change.
So rank 1's wildcard gives `mismatch`, with a message waiting, where it should give the change. That is now one of 38 planted bugs, each of which `tools/check-model bugs messages` finds.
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
| Routers pass only their own collective's data, **as today** | A node has begun the collective, and holds back the message that another rank needs in order to call it. |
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

## How to build it

**First, one small commit** that the four pieces share: `engine/envelope.hpp` with the table above; the commands `Post` (an envelope) and `OpenBody` and `CloseBody` (a buffer, as a call lends one);
the notices `Delivered`, `BodyDone` and `NewLife`; and the opcodes `mail` and `body`. A life is the number of the collective that the change failed, or the era's first number. All members have that already.
A, C and D can then be built at once. B needs A's interface.

**A. One channel** (new `engine/channel.*`; `execution.*` and `execution_tables.*`). Move `SendChannel`, `RecvChannel`, `Kept` and `ahead_` out of `Execution`, with `deliver`, `grant`, `on_resend`, `ask_to_resend`,
the credit's batching and their part of `resume`. `ChannelWriter` and `ChannelReader` know a label, a window and a route, and no plan. `total` becomes optional, since a stream has no end.
Packets that are kept as places in the output stay `Execution`'s, behind a callback. *It shows* the same `HASH_PACKETS=1 build/fault-schedules` before and after, and no slower a short call.

**B. The node's mail** (new `engine/mail.*`, `mail_stream.*` and `mail_body.*`; a few lines of `node.cpp` and `comm_table*`).
1. `Mail` stands beside `CommTable`. It opens a `MailStream` on first use, routes it by `Paths` to the rank's holder as `Kind::relayed`, and packs all waiting envelopes into one packet.
   `MailBody` is an `Execution` of one channel, as in `Parcel`, over the rank's buffer. So staging and link threads serve it as they are.
2. While `grid_is_shared` is false, `Mail` keeps its envelopes, asks for a decision, and reports the flag as set. `CommTable::install` already shares the grid by the verdict.
3. At each decision it resumes its streams, forgets those to the dead and to newcomers, and drops queued envelopes of ended lives. `CommState::fail` and `end_era` send `NewLife`, ahead of any outcome.
4. `GiveUp` and leaving are spread to all nodes, as the register's news is. The node answers with `last` and `declined`, and lives on until all have left, as today.
5. A save's count and its flag go up with `called`, in the first step. The call root treats a crossing as it does calls that differ, and the inquest gives `refused`. A request is one collective, so no step can be added.

*It shows*, in the simulator, each message once and in order under the link schedules, with no conflict.

**C. The rank's matching** (new `client/matcher.*`, `mailbox.*` and `message_requests.*`; `include/gridcast`; then the bindings).
1. `Matcher` is the two lists, of open receives and of unmatched envelopes, with no input or output. It follows the model's `post_receive`, `read_ring` and `match`, and can be tested against them alone.
   Index both by sender, or a million waiting offers make each receive slow.
2. `Mailbox` has credit, lives and the save's counts. Each pair starts with 64 KiB, or with 64 MiB over the number of ranks if that is less. A sender counts an envelope's own size too.
3. `Session::await` and `test()` advance it, whatever they wait for. A message's request is no `PendingCall` with a number, but holds and copies its buffer by the same rules (`HeldBuffers`).

*It shows* the promise with a real client in the simulator, where `Post` carries even a node's own messages.

**D. Shared memory and the checks** (new `runtime/mail_rings.*`; `client/endpoint.hpp`; `src/history`; `tests/faults`).
1. Each rank has a ring from each rank of its node, and one from the node, as in `transport/shm_ring`. `Endpoint` gets `post_mail` and `take_mail`, whose defaults use commands and notices.
   A sender whose ring is full keeps its envelopes in order, and their sends stay open. They must not go by the node instead, which would change their order.
   A local body is copied through a window, as a long call is.
2. `NewLife` and the rings may pass each other, which the stamps allow for. A local `last` goes in the ring. A waiting rank must wake for either.
3. `HangWatch` and `status` count a rank that waits for a message as waiting.
4. The history gets sends and receives, and the checker invariants 1, 3, 4 and 5. The random client gets wildcards, late receivers and leavers.

*It shows* the latency within a node, and the memory that a million messages to a late receiver take.
