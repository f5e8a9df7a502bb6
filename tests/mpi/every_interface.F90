! Eight collectives through whichever of MPI's three Fortran interfaces is defined.
program every_interface
#if defined(USE_MPI_F08)
  use mpi_f08
  implicit none
  type(MPI_Comm) :: half
#elif defined(USE_MPI)
  use mpi
  implicit none
  integer :: half
#else
  implicit none
  include "mpif.h"
  integer :: half
#endif
  integer :: rank, error, i, mine(1), ranks(4)
  double precision :: field(3), peak(2)
  logical :: flag(1)

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Barrier(MPI_COMM_WORLD, error)

  field = rank
  call MPI_Bcast(field, 3, MPI_DOUBLE_PRECISION, 2, MPI_COMM_WORLD, error)
  call MPI_Allreduce(MPI_IN_PLACE, field, 3, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
  if (any(field /= 8)) error stop "broadcast and sum"

  mine = rank
  call MPI_Gatherv(mine, 1, MPI_INTEGER, ranks, [1, 1, 1, 1], [3, 2, 1, 0], MPI_INTEGER, 0, &
                   MPI_COMM_WORLD, error)
  call MPI_Scatter(ranks, 1, MPI_INTEGER, mine, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  call MPI_Allgather(mine, 1, MPI_INTEGER, ranks, 1, MPI_INTEGER, MPI_COMM_WORLD, error)
  if (any(ranks /= [(3 - i, i=0, 3)])) error stop "gather, scatter and allgather"

  call MPI_Comm_split(MPI_COMM_WORLD, mod(rank, 2), rank, half, error)
  peak = [dble(-rank), dble(rank)]
  call MPI_Allreduce(MPI_IN_PLACE, peak, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, half, error)
  flag = rank == 3
  call MPI_Allreduce(MPI_IN_PLACE, flag, 1, MPI_LOGICAL, MPI_LOR, half, error)
  if (peak(2) /= mod(rank, 2) .or. (flag(1) .neqv. mod(rank, 2) == 1)) error stop "halves"
  call MPI_Comm_free(half, error)
  call MPI_Finalize(error)
end program
