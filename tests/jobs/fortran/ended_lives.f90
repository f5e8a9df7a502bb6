! As programs/ended_lives.cpp, in Fortran. The last of three ranks dies.
module scenes
  use, intrinsic :: iso_c_binding, only: c_int
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  integer, target :: step = 0
  real(8), target :: ghost(10000), edge(10000) = 1, total = 0

  interface
    subroutine send_signal(number) bind(c, name="raise")
      import
      integer(c_int), value :: number
    end subroutine
    subroutine set_alarm(seconds) bind(c, name="alarm")
      import
      integer(c_int), value :: seconds
    end subroutine
    subroutine pause_for(microseconds) bind(c, name="usleep")
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

contains

  subroutine begin()
  end subroutine

  ! It returns at its first failure, with a message's request and a collective's open.
  subroutine trade(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    type(gridcast_request) :: coming, sum
    call world%start_receive(gridcast_buffer(ghost), modulo(world%rank() - 1, 3), coming)
    call world%start(gridcast_allreduce, sum, gridcast_buffer(edge(1)), gridcast_buffer(total), gridcast_sum)
    call world%send(edge, modulo(world%rank() + 1, 3), outcome=outcome)
    if (outcome%ok()) call coming%wait(outcome)
    if (outcome%ok()) call sum%wait(outcome)
  end subroutine

  subroutine work(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    do while (step < 3)
      call world%barrier(outcome)
      if (step == 1 .and. world%rank() == 2 .and. .not. world%rejoined()) call send_signal(9)
      if (outcome%ok()) call trade(outcome)
      if (.not. outcome%ok()) return
      step = step + 1
    end do
  end subroutine

  subroutine work_in_batches(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    call world%barrier(outcome)
    if (world%rank() == 2 .and. .not. world%rejoined()) call send_signal(9)
    call world%begin_batch()
    if (outcome%ok()) call world%barrier(outcome)
    if (outcome%ok()) call world%end_batch(outcome)
  end subroutine

  subroutine returns_at_once(its_work)
    procedure(work) :: its_work
    type(gridcast_state) :: state
    call state%add("step", gridcast_buffer(step))
    call world%survive(state, begin, its_work)
  end subroutine

  ! The message needs a minute on the links, and its sender dies after a second.
  subroutine keeps_its_room()
    type(gridcast_outcome) :: outcome
    real(8), allocatable :: forcing(:)
    allocate (forcing(1000000), source=7d0)
    call world%barrier()
    if (world%rank() == 2) call set_alarm(1)
    if (world%rank() == 2) call world%send(forcing + 1, 1)
    call world%receive(forcing, 2, outcome=outcome)
    if (outcome%status /= gridcast_membership_changed .or. any(forcing /= 7)) error stop "it has changed"
    call world%barrier(outcome)
    if (outcome%ok()) error stop
  end subroutine

  subroutine dies_in_a_batch()
    type(gridcast_outcome) :: outcome
    call world%begin_batch()
    call world%barrier()
    if (world%rank() == 2) then
      call world%free()
      call pause_for(300000)
      error stop 3
    end if
    call world%barrier()
    call world%end_batch(outcome)
    if (outcome%status /= gridcast_membership_changed) error stop "it was no death"
  end subroutine
end module

program main
  use scenes
  implicit none
  character(32) :: scene
  call get_command_argument(1, scene)
  call gridcast_join(world)
  if (scene == "returns_at_once") call returns_at_once(work)
  if (scene == "returns_from_a_batch") call returns_at_once(work_in_batches)
  if (scene == "keeps_its_room") call keeps_its_room()
  if (scene == "dies_in_a_batch") call dies_in_a_batch()
  print "(a)", "passed."
  call world%free()
end program
