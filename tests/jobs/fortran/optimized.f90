! Reads a request's output after wait(), where an optimizer would gain by reading it before. No
! buffer is `asynchronous`.
program optimized
  use, intrinsic :: iso_c_binding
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
  if (of_starter(world, rows) /= 3) error stop "FAILED: expected the sum that another routine started"
  if (of_bytes(world) /= 1) error stop "FAILED: expected the root's bytes"
  print "(a)", "passed"
contains
  real(8) function of_scalar(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    integer :: rows, row
    real(8) :: field(rows)
    real(8), target :: mine, total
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
    real(8), target :: mine(2), total(2)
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
    real(8), allocatable, target :: mine(:), total(:)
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
    real(8), target :: mine, total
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

  subroutine start_sum(comm, request, mine, total)
    type(gridcast_comm) :: comm
    type(gridcast_request), intent(out) :: request
    real(8), target :: mine, total
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
  end subroutine

  real(8) function of_starter(comm, rows)
    type(gridcast_comm) :: comm
    type(gridcast_request) :: request
    type(c_funptr), volatile :: address  ! Hides the routine, as another file would.
    procedure(start_sum), pointer :: unseen
    integer :: rows, row
    real(8) :: field(rows)
    real(8) :: mine, total
    mine = comm%rank() + 1
    total = 0
    address = c_funloc(start_sum)
    call c_f_procpointer(address, unseen)
    call unseen(comm, request, mine, total)
    do row = 1, rows
      if (row == 1) call request%wait()
      field(row) = total
    end do
    of_starter = field(rows)
  end function

  ! The call changes `number`, though its argument is only an address.
  integer function of_bytes(comm)
    type(gridcast_comm) :: comm
    integer, target :: number
    number = comm%rank() + 1
    call comm%broadcast(gridcast_bytes(c_loc(number), c_sizeof(number)), 0)
    of_bytes = number
  end function
end program
