# A node waited for the lock of its planner's memory

**How it showed.** Among 256 nodes that were planning on one crowded core, a healthy one [fell silent for 3 s, and another was evicted](planning-silences-a-node.md).

**Cause.** That job was run again beside three busy loops, with every context switch recorded. Six nodes were silent for 1.3 to 1.9 s in 90 s. In all six, the planning thread had
been put off in the middle of `malloc` or `free`, for over a second, and the node slept on a lock of the C library's until it ran again. The node needed that arena since it freed what the planner had
allocated: old plans, an old map's routes, and the tasks that handed results over.

**Fix.** The node frees nothing of the planner's. It makes and destroys the tasks itself (`runtime/planning_thread.hpp`), and gives plans and planners back to be freed on their own
thread (`Host::free_aside()`).

The two threads still meet if they share an arena, as under `MALLOC_ARENA_MAX=1`. That is the lock which [a signal handler can hold](signal-handler-silences-node.md).

**Test.** `jobs.ScarceCpu.a_node_frees_nothing_that_would_have_it_wait_for_its_planner` counts such blocks: 525 without the fix, and none with it. In the crowded job,
no node was then silent for 1.2 s. An independent check ran this test under ASan and the planning thread's under TSan, and found nothing.

**Cost.** The planning thread wakes once for each plan or map that is dropped. No format changed.

**A rare form was left.** Under the sanitizers on a loaded machine, the test failed in 3 of 120 runs. A stack trace led to the cache of rank maps, which looks at earlier ones through weak pointers.
If the planning thread let go of one just then, the node became its last owner, and freed its plans. The cache now hands whatever it has looked at to that thread.
