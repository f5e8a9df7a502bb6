! usage: started CASE, on two ranks. Like optimized.f90, but another routine starts the request.
program started
  use starters
  implicit none
  type(gridcast_comm) :: world
  character(40) :: which
  real(8) :: total
  integer :: rows
  call gridcast_join(world)
  call get_command_argument(1, which)
  rows = 5 + command_argument_count()
  total = 0
  if (which == "target") total = through_targets(world, rows)
  if (which == "both_asynchronous") total = of_asynchronous(world, rows)
  if (which == "dummy_asynchronous") total = of_plain(world, rows)
  if (total /= 3) error stop "FAILED: expected the sum"
  print "(a)", "passed"
contains
  real(8) function through_targets(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8) :: mine, total
    mine = comm%rank() + 1
    total = 0
    call start_on_targets(comm, request, mine, total)
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = total
    end do
    through_targets = field(rows)
  end function

  real(8) function of_asynchronous(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8), asynchronous :: mine, total
    mine = comm%rank() + 1
    total = 0
    call start_on_asynchronous(comm, request, mine, total)
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = total
    end do
    of_asynchronous = field(rows)
  end function

  real(8) function of_plain(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8) :: mine, total
    mine = comm%rank() + 1
    total = 0
    call start_on_asynchronous(comm, request, mine, total)
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = total
    end do
    of_plain = field(rows)
  end function
end program
