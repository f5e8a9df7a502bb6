# The target on real processes

## Two questions that need many machines

One 32-core machine holds 32x33 nodes of four ranks at scale 50, in about 85 GB. That leaves two questions.

1. **Do 64x65 nodes of four ranks, scaled to fit, start in 20 s, and keep their bits through deaths that each lose under 35 s? Are they then within 8% of their own healthy time?**
   That is 16,640 processes, 79,000 threads and 330 GB at scale 50, and at least 128 cores. The emulated grid sets the number of machines. A copy must leave its machine,
   and with four rows on each, 256 images cross 130 links, so a save takes twice as long at best. So it takes 32 machines with two rows each. Each has 4 cores for its nodes, and 2 for its network and for what its host takes.
2. **At full size on 32x33, saving 8 MB a node every 5 timesteps: a node is killed, a machine is destroyed and a standby takes its place, and later all lose power.
   Does the job go on by itself each time with the same bits, and within two minutes average under 6 s over each five timesteps?**
   A row needs 20 GB, so a machine of 8 cores and 32 GB holds one. That is 32 machines and a standby.
