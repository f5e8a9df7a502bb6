! Each job goes on from the count that the one before has left on disk.
program counts_its_runs
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  type(gridcast_state) :: state
  integer, target :: runs

  call gridcast_join(world)
  runs = 0
  call state%add("runs", gridcast_buffer(runs))
  call world%restore(state, outcome)
  if (outcome%status == gridcast_no_checkpoint) call world%start_over(state)
  runs = runs + 1
  print "(a, i0)", "run ", runs
  call world%save(state)
  call world%flush()
  call world%free()
end program
