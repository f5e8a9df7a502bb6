# Where the main job's time goes

**The question for many machines:** at full size, which 1,024 nodes cannot have in one machine's memory, does a timestep lose its time
in busy machines, in a long tail, or in waiting? The smallest cluster that holds the job has 32 machines of 8 cores and 32 GB.
