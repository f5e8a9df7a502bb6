! A model that never looks at a call's outcome, and stops if a sum is wrong.
module model
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  integer, target :: step = 0
  integer :: reached
  logical :: strays = .false.
contains
  subroutine expect(truth)
    logical, intent(in) :: truth
    if (truth) return
    print *, "FAILED: at step", step, "after reaching", reached
    call gridcast_abort(1)
  end subroutine

  recursive integer function count_ranks() result(total)
    total = 0
    call world%allreduce(1, total, merge(gridcast_max, gridcast_sum, strays))
  end function

  recursive subroutine timestep()
    do reached = 1, 3
      if (step == 2 .and. reached == 2 .and. world%rank() == 1 .and. .not. world%rejoined()) error stop
      call expect(count_ranks() == 6)
    end do
  end subroutine

  recursive subroutine with_an_outcome()
    type(gridcast_outcome) :: outcome
    integer :: total
    call world%allreduce(1, total, merge(gridcast_max, gridcast_sum, strays), outcome)
    reached = 1
    call world%barrier()
    reached = 2
  end subroutine

  recursive subroutine with_a_request()
    type(gridcast_request) :: request
    integer, target :: one, total
    one = 1
    call world%start(gridcast_allreduce, request, gridcast_buffer(one), gridcast_buffer(total), &
      op=merge(gridcast_max, gridcast_sum, strays))
    reached = 10 + count_ranks()
    call request%wait()
    reached = 20
  end subroutine

  recursive subroutine with_threads()
    !$omp parallel num_threads(2)
    !$omp master
    reached = 30 + count_ranks()
    !$omp end master
    !$omp end parallel
    reached = 40 + count_ranks()
  end subroutine
end module

program batch_bodies
  use model
  implicit none
  type(gridcast_outcome) :: outcome
  type(gridcast_state) :: state

  call gridcast_join(world)
  call state%add("step", gridcast_buffer(step))
  call world%restore(state, outcome)
  if (outcome%status == gridcast_no_checkpoint) call world%start_over(state)
  do while (step < 4)
    call world%batch(timestep, outcome)
    step = step + 1
    if (outcome%ok()) call world%save(state, outcome)
    if (outcome%status == gridcast_restore_needed) call world%restore(state, outcome)
    call expect(outcome%ok())
  end do

  strays = world%rank() == 2
  call expect_mismatch(timestep, 1)
  call expect_mismatch(with_an_outcome, 1)
  call expect_mismatch(with_a_request, 10)
  !$ call expect_mismatch(with_threads, 30)
  strays = .false.
  call world%batch(timestep)
  call expect(reached == 4)
  print *, "passed"
  call world%free()
contains
  subroutine expect_mismatch(body, last)
    procedure(timestep) :: body
    integer, intent(in) :: last
    reached = 0
    call world%batch(body, outcome)
    call expect(outcome%status == gridcast_mismatch .and. .not. outcome%provisional)
    call expect(all(outcome%culprits == [2]) .and. reached == last)
  end subroutine
end program
