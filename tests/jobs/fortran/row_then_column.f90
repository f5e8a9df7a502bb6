! row_then_column none|root: a batch of the world has a row's call, perhaps with a wrong root, and
! then a column's. No call has an `outcome`, so a failure must stop the program.
module row_then_column_model
  use gridcast
  implicit none
  type(gridcast_comm) :: world, row, column
  character(8) :: trouble

contains

  subroutine timestep()
    real(8) :: heat, total
    heat = 1
    call row%broadcast(heat, merge(99, 0, trouble == "root" .and. world%rank() == 4))
    call column%allreduce(heat, total, gridcast_sum)
  end subroutine
end module

program row_then_column
  use row_then_column_model
  implicit none
  call get_command_argument(1, trouble)
  call gridcast_join(world)
  call world%split_rows("rows", row)
  call world%split_columns("columns", column)
  print "(a)", "has split"
  flush (6)
  call world%batch(timestep)
  call world%free()
end program
