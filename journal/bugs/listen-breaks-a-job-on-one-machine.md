# With `listen` set, no job of several nodes started on one machine

**How it showed.** An independent tester ran `gridcast run --grid 2x2 --listen 0.0.0.0`, and likewise with `::` and `127.0.0.1`. The ranks could not listen, or called the wrong node, and the job failed (11 of 11).

**Cause.** On one machine, all nodes have one port, each on a loopback address of its own. `listen` gave them all the same address too.
With `--port` they had ports of their own, but were called at 127.0.0.1, whatever `listen` said.

**Fix.** With `listen` and no `--port`, each node gets a free port that the kernel picks, so several such jobs can run at once. Nodes are called at the address in `listen`, or at 127.0.0.1 if that stands for all addresses.

**Tests.** `jobs.ListenOnOneMachine.jobs_run_side_by_side_wherever_they_listen` and `nodes_are_called_where_they_listen_with_a_port_given_too`. Both fail without the fix. The tester's script passes.

**Cost.** Another program can take such a port in the moment before the launcher reserves it. An independent tester saw jobs that started together refused for that, 11 of 24 on 8x8.
So the launcher now picks again, up to 100 times. `so_do_large_ones_that_start_together` failed 3 of 3 without that.

**An independent check.** Jobs ran with ten forms of IPv4 and IPv6 address, with and without `--port`, and a name was refused with 2. Restarts, `status` and `stop` worked.
But jobs that start at the same moment pick the same ports, and are then refused with 2: 2 of 48 jobs of 4x4, 11 of 24 of 8x8 and 4 of 6 of 16x16. Without `listen`, none of 24 was. So the fix falls short of "any number of jobs can run at once".

**An independent tester** ran that case again, and 24 of 24 jobs started. So did 62 more, from 4x4 to 32x32 and up to 16 at once, which left no scratch folder behind. One gap is left: near the hard limit on open files the launcher reserves
only some of the ports, and so does not notice that the others are taken. With a limit of 1,024, 5 of 6 jobs on 15x16, three at once, failed in `join()` with "Address already in use". Without `listen`, none of 3 did.

**Still open.** Near its limit on open files, a launcher holds only some of the ports that it has picked, so another job can take the rest. No fix was tried.
`jobs.ListenOnOneMachine.all_its_ports_are_held_for_it_near_the_limit_on_open_files` is expected to fail.

**Since mended.** The limit is for one table of descriptors, so reservations that do not fit go to threads with tables of their own (`launch/process/port_holder.hpp`).
To park them unread in a local socket would count against the same limit for the whole user, and nodes need that to share memory.
