# Open long messages overrun a relay

## How it showed

An independent check of the system's limits found it, on real processes. On a 1x5 mesh without emulation, 1,500
open sends of 2 MB took 37 and 57 s, for 3 to 4 s in tens. A new map called a healthy link lossy, and the sender held
2.5 GB beyond its buffers and copies.

## Cause

By reading, each message has its own window of 2 MB (`engine/mail_body.cpp`), and `Router::admit` drops what passes
8 MB. The verdict on the link was not traced.

## Fix

None has been tried yet. The likely one is one window for all messages to a peer.

## Test

`jobs.ManyOpen.long_messages_cross_a_relay_once`, a known issue. It counts bytes that are sent again: 9 MB of 80 with
forty messages open, and none with one. Simulated relays cost no CPU and dropped nothing, so the last link has 80% of
its rate in their place. The test does not show the false verdict on the link.
