! usage: rank_without_cells sum|exchange|alltoallv.
! Rank 0 has two cells and rank 1 none. Each passes an expression of its own.
program rank_without_cells
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  real(8), allocatable :: heat(:), theirs(:)
  real(8) :: squares = 0
  character(10) :: name
  integer :: other

  call gridcast_join(world)
  call get_command_argument(1, name)
  other = 1 - world%rank()
  allocate (heat(2*other), theirs(2*world%rank()), source=3d0)
  if (name == "sum") then
    call world%allreduce(heat**2, squares, gridcast_exact, outcome)
    if (outcome%ok() .and. squares /= 18) error stop "a wrong sum"
  else if (name == "alltoallv") then
    call world%alltoallv(2*heat, [0, size(heat)], theirs, [size(theirs), 0], outcome)
    if (outcome%ok() .and. any(theirs /= 6)) error stop "a wrong alltoallv"
  else
    call world%exchange(gridcast_pattern("all", [other], [size(heat)], [other], [size(theirs)]), &
                        2*heat, theirs, outcome)
    if (outcome%ok() .and. any(theirs /= 6)) error stop "a wrong exchange"
  end if
  if (.not. outcome%ok()) error stop "FAILED: expected a success, not "//outcome%message
  print "(a)", "passed"
end program
