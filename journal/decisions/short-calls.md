# Short calls: meetings for all, and links in memory

## The problem

A model makes hundreds of short calls a timestep. Within a node, only a blocking barrier, broadcast or reduction could meet, and only in a plain job. All else took 12 us
where MPI takes 0.6 to 1.6. Nodes of one machine used TCP. One idle spare too many for the cores made a sum four times as slow. [short-path.md](short-path.md) came before this.
