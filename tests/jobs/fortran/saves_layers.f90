! saves_layers LAYERS: leaves a checkpoint with that many layers of six cells.
program saves_layers
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_state) :: state
  type(gridcast_outcome) :: outcome
  real(8), allocatable, target :: heat(:, :)
  character(8) :: word
  integer :: layers

  call get_command_argument(1, word)
  read (word, *) layers
  allocate (heat(6, layers), source=1d0)
  call gridcast_join(world)
  call state%add("heat", gridcast_buffer(heat))
  call world%restore(state, outcome)
  call world%start_over(state)
  call world%flush()
  call world%free()
end program
