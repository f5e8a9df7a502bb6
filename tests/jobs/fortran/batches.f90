! A batch that succeeds, one in which rank 2 strays, and one that it abandons.
program batches
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  real(8) :: ones(2), total(2)

  call gridcast_join(world)
  ones = 1
  call world%begin_batch()
  call world%allreduce(ones, total, gridcast_sum, outcome)
  call expect(outcome%ok() .and. outcome%provisional .and. all(total == 6))
  call world%end_batch(outcome)
  call expect(outcome%ok() .and. outcome%collective == gridcast_batch .and. .not. outcome%provisional)

  call world%begin_batch()
  call world%allreduce(ones, total, merge(gridcast_max, gridcast_sum, world%rank() == 2))
  call world%barrier()
  call world%end_batch(outcome)
  call expect(outcome%status == gridcast_mismatch .and. all(outcome%culprits == [2]))

  call world%begin_batch()
  if (world%rank() == 2) call world%abandon_batch(outcome)
  if (world%rank() /= 2) call world%end_batch(outcome)
  call expect(outcome%status == gridcast_refused .and. outcome%sequence == 2)
  print *, "passed"
  call world%free()
contains
  subroutine expect(truth)
    logical, intent(in) :: truth
    if (truth) return
    print *, "FAILED: expected otherwise, after ", outcome%message
    call gridcast_abort(1)
  end subroutine
end program
