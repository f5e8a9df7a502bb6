! Another thread's sum along a row is part of the world's batch only once that has claimed the row.
program claims
  use gridcast
  use omp_lib
  implicit none
  type(gridcast_comm) :: world, row
  type(gridcast_outcome) :: outcome
  integer :: turn, total

  call gridcast_join(world)
  call world%split_rows("rows", row)
  do turn = 1, 2
    call world%begin_batch()
    if (turn == 1) call world%claim(row)
    total = 0
    !$omp parallel num_threads(2)
    if (omp_get_thread_num() == 1) call row%allreduce(1, total, gridcast_sum, outcome)
    !$omp end parallel
    if (total /= row%size() .or. (outcome%provisional .neqv. turn == 1)) error stop "FAILED"
    call world%end_batch()
  end do
  print *, "passed"
end program
