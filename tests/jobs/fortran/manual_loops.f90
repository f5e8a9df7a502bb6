! As programs/manual_loops.cpp, in Fortran.
module manual_loops_model
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  type(gridcast_comm) :: world, row, column
  type(gridcast_outcome) :: outcome
  integer :: calls = 0, fatal_call = 0
  integer, target :: step = 0
  real(8), target :: first, x

  interface
    subroutine raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end subroutine
  end interface

contains

  subroutine count_call()
    calls = calls + 1
    if (calls == fatal_call) call raise(9)
  end subroutine

  subroutine smooth()
    real(8) :: sides(4)
    sides = 0
    call count_call()
    call world%halo([x, x, x, x], sides)
    x = (sides(1) + sides(2))/3
  end subroutine

  subroutine mix(group)
    type(gridcast_comm), intent(in) :: group
    real(8) :: total
    total = 0
    call count_call()
    call group%allreduce(x, total, gridcast_exact)
    x = x + total/7
  end subroutine

  subroutine reopen_or_split(name, part)
    character(*), intent(in) :: name
    type(gridcast_comm), intent(out) :: part
    call world%reopen(name, part, outcome)
    if (part%is_open()) return
    call count_call()
    if (name == "rows") call world%split_rows(name, part, outcome)
    if (name == "columns") call world%split_columns(name, part, outcome)
  end subroutine

  subroutine timestep()
    call smooth()
    call mix(row)
    call mix(world)
    call count_call()
    step = step + 1
  end subroutine

  subroutine with_checkpoints()
    type(gridcast_state) :: state
    call state%add("step", gridcast_buffer(step))
    call state%add("x", gridcast_buffer(x))
    do
      call count_call()
      call world%restore(state, outcome)
      if (outcome%status == gridcast_no_checkpoint) then
        call count_call()
        call world%start_over(state, outcome)
      end if
      if (outcome%ok()) call reopen_or_split("rows", row)
      do while (outcome%ok() .and. step < 2)
        call world%batch(timestep, outcome)
        call count_call()
        if (outcome%ok()) call world%save(state, outcome)
      end do
      call count_call()
      if (outcome%ok()) call world%flush(outcome)
      if (outcome%status /= gridcast_restore_needed) exit
      call row%free()
    end do
  end subroutine

  subroutine solve()
    x = first
    call smooth()
    call mix(world)
    call smooth()
    call count_call()
  end subroutine

  subroutine solve_with_inner_calls()
    x = first
    call smooth()
    call mix(row)
    call mix(column)
    call count_call()
  end subroutine

  subroutine try(loop)
    character(*), intent(in) :: loop
    select case (loop)
    case ("checkpoints")
      call with_checkpoints()
    case ("batch")
      call world%batch(solve, outcome)
    case ("inner")
      call reopen_or_split("rows", row)
      if (outcome%ok()) call reopen_or_split("columns", column)
      if (outcome%ok()) call world%batch(solve_with_inner_calls, outcome)
    case default
      do while (world%successes() < 3)
        call count_call()
        call world%allreduce(first, x, gridcast_sum, outcome)
        if (.not. outcome%ok()) return
      end do
    end select
  end subroutine
end module

program manual_loops
  use manual_loops_model
  implicit none
  character(16) :: loop, word
  integer :: victim

  call gridcast_join(world)
  call get_command_argument(1, loop)
  call get_command_argument(2, word)
  read (word, *) victim
  call get_command_argument(3, word)
  if (world%rank() == victim .and. .not. world%rejoined()) read (word, *) fatal_call
  first = (world%rank() + 1)/10d0
  x = first
  do
    call try(trim(loop))
    if (outcome%status /= gridcast_membership_changed) exit
  end do
  if (.not. outcome%ok()) error stop outcome%message
  print "('bits ', i0, ' after ', i0, ' calls')", transfer(x, 0_8), calls
end program
