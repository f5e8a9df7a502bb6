# Authenticating every frame

## The problem

The handshake proved who was at the far end of a TCP connection, but later frames carried only XXH3,
which has no key. An independent check took a node's port, passed its handshake on, and changed a sum.
`tests/runtime/relay_test.cpp` does the same. With its relay taught the old frames and checksums, the
old code returned a wrong sum as a success on both ranks for each of four attacks: a flipped bit, an
earlier chunk in place of a later one, two chunks swapped, and a chunk from the other direction.
For a fifth, a false length, it gave no answer in 15 s.

## The cipher

Microseconds for one tag ([results/signing.txt](../../results/signing.txt)):

| | 80 B | 32 KiB, authenticated | 32 KiB, encrypted too |
| --- | --- | --- | --- |
| OpenSSL, ChaCha20-Poly1305 | 0.33 | 2.7 | 7.6 |
| OpenSSL, AES-256-GCM | 0.14 | 3.9 | 6.8 |
| libsodium, ChaCha20-Poly1305 | 0.25 | 7.6 | 22.8 |

A timestep at scale 10 has 1.6 million such packets, each sealed once and opened once. So libsodium,
which we already had, would cost 24 CPU seconds of the 150 that there are, and OpenSSL 9. Of its two
ciphers, ChaCha20-Poly1305 is the faster in the default mode, needs no AES instructions, and has no
limit on a key's use that a job of days could reach.

- **OpenSSL is linked statically, and hidden.** A shared copy belongs to the program too, and Python's
  would clean itself up at exit while our progress thread still sends. It adds about 5 MB to the library.
- **Not TLS.** Its records hold 16 KiB, and its library copies every byte. Now a long payload goes
  from the caller's buffer to the socket as before. TLS was not measured.
- **Two tags a frame.** With one, a false length leaves the reader waiting for bytes that never come,
  on a connection that looks open. The second costs 0.3 us at each end. A frame's fixed part grew
  from 88 bytes to 112.
- **The nonce is a count that is never sent**, so order needs no check of its own.

## What it adds to the main job

`benchmarks/figures tcp`: 1,024 emulated nodes at scale 10 on 32 EPYC cores, three runs of four timesteps.

| | median, of the bound | range | CPU seconds a timestep | MB a node |
| --- | --- | --- | --- | --- |
| before | 1.36 | 1.30 to 1.45 | 149 to 154 | 71 to 72 |
| authenticated (the default) | 1.46 | 1.42 to 1.54 | 162 to 168 | 74 |
| encrypted | 1.76 | 1.64 to 1.90 | 206 to 225 | 78 to 79 |

This machine has no CPU to spare over TCP, so CPU shows as time. For one node, authentication is 14 ms
of a core in each timestep, and with encryption 63 ms. The loop above predicted 9 and 24 CPU seconds
in all, where they took 14 and 64. Probably cold caches and encryption's extra copy are the
difference, but that was not profiled. The main job's usual transport is shared memory, which keeps XXH3.

## Relatives

- **Two jobs with one key could be joined.** The documents suggest a `job.key` for many machines, and
  nothing in the handshake named the job. A relay that passed one job's calls to the other's node
  needed to forge nothing, and they joined. Neighbours now compare `job-name`, and launchers mix it
  into their key. The launcher makes it from the hosts as written: their numeric addresses will not
  do, since Debian resolves a machine's own name to 127.0.1.1.
- **The attack began by taking a port**, which also lets a stranger read, or block a restart. The
  launcher now binds each port with `SO_REUSEPORT`, which Linux shares within one user only, and does
  not listen. So a dead node's port still refuses calls, which is how its neighbours know.
- **A unix socket's name could be taken** during a restart. A fixed list of spare names would run out,
  and a socket in the file system needs a folder that hand-started ranks agree on and nobody can take
  first. So the node adds a random ending, which callers find in `/proc/net/unix`.
- **Launchers** already signed each message with its number and direction. **`gridcast status`** has
  one signed message each way and nothing after. **Shared memory and local ranks** check the user
  at both ends of a unix socket, which leaves no middle to sit in.
- **The state folder** held a copy of the key, and its writers followed links. It now holds only the
  key file's name, and every file is created afresh and renamed into place.

## What an independent check found later

| hole | cure, and why that one |
| --- | --- |
| The launcher ignored a port that it could not reserve. | Nothing starts. But a closed connection that lingers on the port also failed the reservation, so it now binds beside those, and then forbids reuse. |
| Callers tried a name's IPv6 address first, and nodes listen on IPv4. | Callers keep to IPv4 if the name has any. Listening on both would need IPv6 on every machine, and would not cover `localhost` or `listen`. |
| A reply's or a launcher's length was believed before its signature came. | Lengths are signed too. A lower limit would still be multiplied by 512 nodes that are asked at once. |
| toml++ 3.3 aborts on `[[[step]]]`. | Its assertions are compiled out. In 1.5 million random inputs under AddressSanitizer, three of them were false, and the parser went on without harm each time. |
