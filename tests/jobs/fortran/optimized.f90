! Reads a request's output after wait(), where an optimizer would gain by reading it before. It is
! compiled with -O2, and no buffer is `asynchronous`.
program optimized
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  real(8) :: total
  integer :: rows
  call gridcast_join(world)
  rows = 5 + command_argument_count()
  if (of_scalar(world, rows) /= 3) error stop "FAILED: expected the sum in a scalar"
  if (of_array(world, rows) /= 3) error stop "FAILED: expected the sum in an array"
  if (of_allocatable(world, rows) /= 3) error stop "FAILED: expected the sum in an allocatable"
  if (of_dummy(world, rows, total) /= 3) error stop "FAILED: expected the sum in a dummy argument"
  print "(a)", "passed"
contains
  real(8) function of_scalar(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8) :: mine, total
    mine = comm%rank() + 1
    total = 0
    field = 1
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = field(row)*total
    end do
    of_scalar = field(rows)
  end function

  real(8) function of_array(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8) :: mine(2), total(2)
    mine = comm%rank() + 1
    total = 0
    field = 1
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = field(row)*total(2)
    end do
    of_array = field(rows)
  end function

  real(8) function of_allocatable(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8), allocatable :: mine(:), total(:)
    allocate (mine(2), total(2))
    mine = comm%rank() + 1
    total = 0
    field = 1
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = field(row)*total(2)
    end do
    of_allocatable = field(rows)
  end function

  real(8) function of_dummy(comm, rows, total)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8) :: mine, total
    mine = comm%rank() + 1
    total = 0
    field = 1
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = field(row)*total
    end do
    of_dummy = field(rows)
  end function
end program
