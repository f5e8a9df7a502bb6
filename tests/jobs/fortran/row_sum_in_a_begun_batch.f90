! Rank 1 is killed in a model whose batches have no body. With the argument "row", they sum along the row too.
program row_sum_in_a_begun_batch
  use, intrinsic :: iso_c_binding, only: c_int
  use gridcast
  implicit none
  interface
    subroutine exit_at_once(code) bind(c, name="_exit")
      import
      integer(c_int), value :: code
    end subroutine
  end interface
  type(gridcast_comm) :: world, row
  type(gridcast_outcome) :: outcome
  type(gridcast_state) :: state
  integer, target :: step
  integer :: total
  character(9) :: how
  call get_command_argument(1, how)
  call gridcast_join(world)
  call world%split_rows("rows", row, outcome)
  call state%add("step", gridcast_buffer(step))
  do
    call world%restore(state, outcome)
    if (outcome%status == gridcast_no_checkpoint) then
      step = 0
      call world%start_over(state, outcome)
    end if
    if (.not. row%is_open()) call world%reopen("rows", row)
    do while (outcome%ok() .and. step < 4)
      if (step == 2 .and. world%rank() == 1 .and. .not. world%rejoined()) call exit_at_once(9)
      call world%begin_batch()
      call world%allreduce(1, total, gridcast_sum)
      if (how == "row") call row%allreduce(1, total, gridcast_sum)
      call world%end_batch(outcome)
      step = step + 1
      if (outcome%ok()) call world%save(state, outcome)
    end do
    if (outcome%ok()) exit
    if (outcome%status /= gridcast_restore_needed) error stop outcome%message
  end do
end program
