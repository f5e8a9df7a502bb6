! Restores into variables of the size that was saved, which would read its bytes as other values.
program forms
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  type(gridcast_state) :: saved, others(4)
  real(8), target :: field(2, 3), turned(3, 2), shifted(0:1, -1:1)
  integer(8), target :: counts(2, 3)
  complex(4), target :: waves(2, 3)
  integer :: i

  call gridcast_join(world)
  field = reshape([1, 2, 3, 4, 5, 6], shape(field))
  call saved%add("part", gridcast_buffer(field))
  call others(1)%add("part", gridcast_buffer(turned))
  call others(2)%add("part", gridcast_buffer(counts))
  call others(3)%add("part", gridcast_buffer(waves))
  call others(4)%add("part", gridcast_buffer(shifted))
  call world%restore(saved, outcome)
  if (outcome%status == gridcast_no_checkpoint) call world%start_over(saved)
  do i = 1, 3
    call world%restore(others(i), outcome)
    print "(a)", outcome%message
  end do
  call world%restore(others(4))
  if (any(shifted /= field)) error stop "a wrong restore"
  call world%flush()
end program
