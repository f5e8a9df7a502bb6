! usage: left_behind lock|nameless|set_lock|test_lock|nest_lock|allocation. Batches fail, and must leave nothing behind.
module left_behind_model
  use gridcast
  !$ use omp_lib
  implicit none
  type :: scratch
    real(8) :: values(1000) = 0
  contains
    final :: count_as_freed
  end type
  type(gridcast_comm) :: world
  integer :: live = 0
  !$ integer(omp_lock_kind) :: inner, outer
  !$ integer(omp_nest_lock_kind) :: nested
contains
  subroutine count_as_freed(space)
    type(scratch), intent(inout) :: space
    live = live - 1
  end subroutine

  subroutine refused_sum()
    real(8) :: mine(2), too_long(3)
    mine = 1
    too_long = 0
    call world%allreduce(mine, too_long, gridcast_sum)
  end subroutine

  subroutine with_a_lock()
    !$omp critical (sums)
    call refused_sum()
    !$omp end critical (sums)
  end subroutine

  subroutine with_two_regions()
    !$omp critical
    call with_a_lock()
    !$omp end critical
  end subroutine

  subroutine with_its_own_lock()
    !$ call omp_set_lock(inner)
    call refused_sum()
    !$ call omp_unset_lock(inner)
  end subroutine

  subroutine with_a_tested_lock()
    !$ if (.not. omp_test_lock(inner)) error stop "the lock is still held"
    call refused_sum()
  end subroutine

  subroutine with_a_nestable_lock()
    !$ call omp_set_nest_lock(nested)
    !$ if (omp_test_nest_lock(nested) /= 3) error stop "the nestable lock has another depth"
    call refused_sum()
  end subroutine

  subroutine with_an_allocation()
    type(scratch), allocatable :: space
    allocate (space)
    live = live + 1
    call refused_sum()
  end subroutine
end module

program left_behind
  use left_behind_model
  implicit none
  type(gridcast_outcome) :: outcome
  character(10) :: name
  integer :: batch

  call gridcast_join(world)
  call get_command_argument(1, name)
  !$ call omp_init_lock(inner)
  !$ call omp_init_lock(outer)
  !$ call omp_set_lock(outer)
  !$ call omp_init_nest_lock(nested)
  !$ call omp_set_nest_lock(nested)
  do batch = 1, 2
    if (name == "test_lock") call world%batch(with_a_tested_lock, outcome)
    if (name == "nest_lock") call world%batch(with_a_nestable_lock, outcome)
    if (name == "nameless") call world%batch(with_two_regions, outcome)
    if (name == "set_lock") call world%batch(with_its_own_lock, outcome)
    if (name == "lock") call world%batch(with_a_lock, outcome)
    if (name == "allocation") call world%batch(with_an_allocation, outcome)
    if (outcome%status /= gridcast_refused) error stop "the batch was not refused"
    !$ if (omp_test_lock(outer)) error stop "a lock from outside the batch was released"
    print "(a, i0, a, i0)", "allocations after batch ", batch, ": ", live
    flush (6)
  end do
end program
