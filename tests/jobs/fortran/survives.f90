! usage: survives EVENT [plain]. surviving_test.py says what it does.
module survivor
  use, intrinsic :: iso_fortran_env, only: output_unit
  use gridcast
  implicit none
  integer, parameter :: sigkill = 9, sigusr1 = 10
  interface
    subroutine raise(signal) bind(c)
      integer, value :: signal
    end subroutine
    integer function mkdir(name, mode) bind(c)
      character :: name(*)
      integer, value :: mode
    end function
  end interface
  type(gridcast_comm) :: world
  type(gridcast_state) :: state
  integer, target :: step = -1, cell = -1
  character(8) :: event

contains

  subroutine die_at(moment)
    character(*), intent(in) :: moment
    if (event /= moment .or. world%rank() /= 0) return
    if (mkdir("has-died"//char(0), int(o"700")) == 0) call raise(sigkill)
  end subroutine

  subroutine begin()
    print "(a)", "begins"
    flush (output_unit)
    call die_at("begin")
    step = 0
    cell = world%rank() + 1
  end subroutine

  subroutine work(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    integer :: total
    total = 0
    do while (step < 3)
      call world%allreduce(cell, total, gridcast_sum, outcome)
      cell = cell + total
      step = step + 1
      if (outcome%ok() .and. step == 2) then
        if (event == "stop") call raise(sigusr1)
        if (command_argument_count() == 2) then
          call world%save(state)
        else
          call world%save(state, outcome)
        end if
      end if
      if (.not. outcome%ok()) return
    end do
    call die_at("result")
    if (event == "loss" .and. mod(world%rank(), 3) == 0) call raise(sigkill)
    print "(a, i0)", "has the result ", cell
  end subroutine
end module

program survives
  use survivor
  implicit none
  type(gridcast_outcome) :: outcome

  call gridcast_join(world)
  call get_command_argument(1, event)
  call state%add("step", gridcast_buffer(step))
  call state%add("cell", gridcast_buffer(cell))
  if (command_argument_count() == 2) then
    call world%survive(state, begin, work)
    stop
  end if
  call world%survive(state, begin, work, outcome)
  if (outcome%ok() .and. outcome%collective == gridcast_finish) then
    call die_at("end")
    print "(a, i0)", "has finished ", merge(1, 0, world%stopped())
  else if (outcome%status == gridcast_state_lost) then
    print "(a, *(i2))", "has lost the states of", outcome%culprits
    stop 3
  else if (outcome%status == gridcast_stopped) then
    call world%barrier(outcome)
    print "(a, 2i2)", "has stopped", merge(1, 0, [world%stopped(), outcome%status == gridcast_stopped])
  else
    error stop outcome%message
  end if
end program
