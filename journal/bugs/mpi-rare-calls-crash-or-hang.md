# Three rare calls crashed or hung under --mpi

An independent check of MPI programs found them. Each has its test in `provider.SideRoads`.

| call | cause | fix |
| --- | --- | --- |
| `MPI_Cancel` of an `MPI_Imrecv` crashed. | Open MPI reads fields of the request that it has never set. | The drop-in knows those requests, and lets the cancel fail, as MPI demands. |
| An `MPI_Ssend` that was cut off hung. | Open MPI's receiver does not answer after an error. | The provider answers. |
| With errors returned, `MPI_Comm_spawn` hung all but its root. | Only the root hears that it has failed. | The drop-in fails it on every rank, and `MPI_Comm_connect` and `MPI_Comm_accept` too. |
