! Reads what python/stored.py has saved in the folder `saved`, with no job.
program reads_stored
  use gridcast
  implicit none
  type(gridcast_stored) :: old
  type(gridcast_state) :: state, turned
  type(gridcast_outcome) :: outcome
  real(8), target :: heat(3, 2), other(2, 3)
  integer :: bytes

  call old%open("saved")
  call state%add("heat", gridcast_buffer(heat))
  call old%read(2, state)
  bytes = int(old%bytes(2, "heat"))
  print "(i0, a, i0, a, i0)", old%ranks(), " ranks, ", bytes, " bytes, heat ", nint(heat(3, 2))
  call turned%add("heat", gridcast_buffer(other))
  call old%read(2, turned, outcome)
  if (.not. outcome%ok()) print "(a)", outcome%message
  call old%close()
end program
