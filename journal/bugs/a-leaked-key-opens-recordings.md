# A leaked key opens old recordings

## How it showed

The manual said so. Somebody who had recorded a job's traffic under `encrypt`, and later got its key, could read all of it.

## Cause

A link's keys were made from the job's key and both nonces, and the nonces cross the wire.

## Fix

Each nonce is now the public half of a one-time X25519 key, which has the same 32 bytes. What the two share goes into the link's keys,
and the private halves are wiped with the handshake. The job's key still signs both nonces, so nobody else can get in between.

No message changes its form. Each end of a connection makes one key, and each end of a TCP link two more multiplications, after the
other has proved itself. That was not timed. Whoever has the key while the job runs is still trusted.

## Test

`ACallersHandshake.GivesASecretThatTheKeyAndARecordingDoNot` works the secret out from the key and the wire. Without the fix, that gave it.
