# A network that healed evicted healthy nodes

**How it showed.** An independent check of the core dropped every packet of a 5x5 job for 5 s, and brought the ports back within half a second.
Nodes were evicted in 6 of 6 runs. In 2 of them a rank went together with its partner, and `restore()` gave `no_checkpoint`. Nodes were evicted too when
all ports returned at once, and when most nodes paused and woke 50 ms apart.

**Cause.** A survey gives a node up at once if all its links have been silent for the timeout. After an outage that is true of every node that is a moment
later than the first majority. The wait for the missing did begin again when a majority returned, but a node that is given up is not among the missing.

**Fix.** A node tells a survey that a link is silent only if a whole timeout has passed since it last lacked a majority itself. Until then the link is only
down, so the node behind it is missing, and is waited for. A process that was seen to end is still left out at once.

A node lacks a majority if a survey says so, or if it has heard no neighbour for a third of the timeout. The second rule is for an outage of 2.5 s whose ports
return over the next 0.7 s. Most links never fall then, so no survey finds the majority gone, yet the last nodes have been silent for 3 s.

The leader could have been told instead, by a field in the findings. But then a node that had been cut off alone would delay the eviction of every other, and
not only of its neighbours. The Spin model did not change: it lets any timeout pass at any moment, and no vote differs.

**A first try failed.** It also discounted a link that only *counts* as silent, because its neighbour keeps stalling. In seed 3000000002 a node that was briefly alone
among such neighbours had them pardoned, and a recovery took 46 s where it had taken 21.

**Test.** `faults.Outages.*`. All four failed without the fix. The first case evicted nobody afterwards, in four outages of each kind.

**Cost.** A node that stays away after an outage is left out 3 s after the majority's return, where that was at once. No message or format changed.

**What is left.** If most nodes pause for under the timeout, those that stay awake beside one another never learn that the majority was gone. A node that
they have not heard for the whole timeout is then left out, as after any pause of that length.
