! As programs/timesteps.cpp, in Fortran.
module timesteps_model
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_state) :: state
  integer, target :: step = 0, value

  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

contains

  subroutine say(word, number)
    character(*), intent(in) :: word
    integer, intent(in) :: number
    if (world%rank() == 0) print "(a, 1x, i0, '.')", word, number
    flush (output_unit)
  end subroutine

  subroutine begin()
    value = world%rank()
  end subroutine

  subroutine work(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    type(gridcast_outcome) :: ending
    integer :: total
    logical :: is_held, declares_all
    inquire (file="declare", exist=declares_all)
    call say("from", step)
    do while (step < 12)
      is_held = step == 6
      if (is_held) call say("holds", step)
      do while (is_held)
        call usleep(5000)
        inquire (file="hold", exist=is_held)
      end do
      if (mod(step, 2) == 0 .or. (declares_all .and. step < 11)) then
        call world%begin_timestep(state, .true., outcome)
      else
        call world%begin_timestep(state, outcome=outcome)
      end if
      if (outcome%saved) call say("saved", step)
      if (outcome%ok() .and. step == 2) then
        call world%finish(ending)
        if (ending%status == gridcast_refused) call say("refused", step)
      end if
      if (outcome%ok()) call world%allreduce(value, total, gridcast_sum, outcome)
      if (.not. outcome%ok()) return
      value = mod(3*value + total + step, 100003)
      step = step + 1
    end do
    call say("result", value)
  end subroutine
end module

program timesteps
  use timesteps_model
  implicit none
  call gridcast_join(world)
  call state%add("step", gridcast_buffer(step))
  call state%add("value", gridcast_buffer(value))
  call world%survive(state, begin, work)
  call world%free()
end program
