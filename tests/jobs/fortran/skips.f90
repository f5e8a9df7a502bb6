! skips CASE: a call without an outcome fails somewhere inside a batch, whose rest must be skipped.
module skipping_model
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  interface
    subroutine die(code) bind(c, name="_exit")
      import
      integer(c_int), value :: code
    end subroutine
  end interface
  type(gridcast_comm) :: world, whole, again, other
  type(gridcast_request) :: request
  type(gridcast_outcome) :: inner
contains
  subroutine expect(truth, what)
    logical, intent(in) :: truth
    character(*), intent(in) :: what
    if (truth) return
    print *, "FAILED: expected ", what
    error stop
  end subroutine

  recursive subroutine disagree_on(comm)
    type(gridcast_comm), intent(in) :: comm
    integer :: total
    call comm%allreduce(1, total, merge(gridcast_max, gridcast_sum, comm%rank() == 1))
  end subroutine

  recursive subroutine fails()
    call disagree_on(whole)
    call expect(.false., "a skip")
  end subroutine

  recursive subroutine succeeds()
    call other%barrier()
    call whole%barrier()
  end subroutine

  recursive subroutine starts_a_request()
    call other%start(gridcast_barrier, request)
  end subroutine

  recursive subroutine timestep()
    character(32) :: which
    call get_command_argument(1, which)
    select case (which)
    case ("inner_batch")
      call other%batch(fails, inner)
    case ("reopened")
      call disagree_on(again)
    case ("inner_request")
      call other%batch(starts_a_request)
      call request%wait()
      call fails()
    case ("open_request")
      call starts_a_request()
      call disagree_on(whole)
      call request%wait()
    case ("outer_request")
      call starts_a_request()
      call other%batch(fails, inner)
      call expect(.not. inner%ok(), "the inner batch to fail")
      call request%wait()
    case ("begun_inside")
      call other%begin_batch()
      call fails()
    case ("other_communicator")
      call disagree_on(other)
    case ("earlier_death")
      call request%wait()
    case ("earlier_request")
      if (other%rank() == 1) call whole%barrier()
      call request%wait()
    case ("abandoned")
      if (whole%rank() == 1) call whole%abandon_batch()
      call whole%barrier()
    case ("abandoned_with_an_outcome")
      if (whole%rank() == 1) call whole%abandon_batch(inner)
      return
    end select
    call expect(.false., "a skip")
  end subroutine
end module

program skips
  use skipping_model
  implicit none
  type(gridcast_outcome) :: outcome
  character(32) :: which
  integer :: total

  call get_command_argument(1, which)
  call gridcast_join(world)
  call world%duplicate("whole", whole)
  call world%reopen("whole", again)
  call world%split("other", 0, -world%rank(), other)
  if (which == "earlier_death") then
    if (world%rank() == 3) call die(0)
    call whole%barrier(outcome)
    call expect(outcome%status == gridcast_membership_changed, "a death")
    call starts_a_request()
  else if (which == "earlier_request") then
    if (other%rank() == 1) call other%allreduce(1, total, gridcast_sum, outcome)
    if (other%rank() /= 1) call starts_a_request()
  end if
  call whole%batch(timestep, outcome)
  print "(2a)", "the batch: ", outcome%message
  call other%batch(succeeds)
  print *, "passed"
end program
