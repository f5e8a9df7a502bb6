! Broadcasts a local array that reshape() has allocated, and whose descriptor lies where some 16s
! were left. Without optimization, both routines have the same stack.
program reshaped
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  real(8) :: flat(8)
  call gridcast_join(world)
  flat = world%rank() + 1
  call litter()
  call broadcast()
  print "(a)", "passed"
contains
  subroutine litter()
    integer(8), volatile :: junk(512)
    junk = 16
  end subroutine

  subroutine broadcast()
    real(8), allocatable :: field(:, :)
    type(gridcast_outcome) :: outcome
    field = reshape(flat, [2, 4])
    call world%broadcast(field, 0, outcome)
    if (.not. outcome%ok()) error stop "FAILED: expected a broadcast"
    if (any(field /= 1)) error stop "the wrong bytes"
  end subroutine
end program
