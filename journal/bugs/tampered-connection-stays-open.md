# A connection that had been tampered with stayed open

## How it showed

An independent check saw one stay open for 49 s. With most of one long frame taken out by a relay, a job of
two nodes made no progress in 60 s.

## Cause

A frame is checked once all of it has come. The sender's data waited for an answer, so only heartbeats filled
the gap, and the receiver heard none of them.

## Fix

When a link has been down for a second, though TCP has delivered everything and the neighbour is heard, the
sender sends as much padding as its longest frame. That completes a cut frame, which fails its check and
closes the connection. A sound connection drops the padding. A time limit on frames was not used, since it
would close slow links too.

## Test

`runtime.Relay.ThatDropsMostOfALongFrameHasItsConnectionClosed`

An independent check read the fix. The padding goes once for each fall, in pieces that count as being heard,
so it should not silence a slow link. That was not run.

## Cost

One packet's worth of padding each time that a link stays down in that way.
