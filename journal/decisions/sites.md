# Names that move, IPv6 and signals

Three things that real sites have each broke a job. `tests/jobs/network/sites_test.py` plays them in namespaces, and all its five tests failed before.

## A dead machine's name is given to another

Launchers looked each name up once. The replacement could call out but was never called, so it had half of its links, and a second replacement beside it cut it off.

| option | verdict |
| --- | --- |
| Put names in the address file, so that each call looks its name up | Not built. A reset link would wait for the name server, and stay down while that does. Every node beside a dead machine would ask five times a second. |
| The replacement tells the others its address | Not built. A machine does not know how others reach it: its own name is often a loopback address. |
| **Launchers look again, and nodes read the launcher's file again** | Chosen (`launch/cluster/host_watch.hpp`). Only a machine that is lost or was started again is looked up, once a second and off the launcher's thread. A failed lookup changes nothing. |

The first version of the test replaced the machines against the direction in which nodes call, and then the old code kept just enough links.

## Machines with only IPv6

An exchange, as the drop-in uses, traded only IPv4 addresses, and fell back on loopback. It now trades both kinds, and listens on both where the machine has IPv6. IPv4 is still tried first, so no job that ran takes another network.
A launcher whose own name is a loopback address had the same fault. Link-local addresses are left out, since their scope means nothing on another machine.

## A profiler's timer

`connect()` with a timeout is not restarted after a signal, so a neighbour's right address counted as unreachable and a container's bridge was taken. The test for a free port had the same fault.
Both now use the call that the standby's lifelines had, which waits in `poll()` until a fixed time (`bootstrap/blocking_call.hpp`).
