! usage: missed_skips restore|thread. A call in a batch fails, so the rest must be skipped.
module missed_skips_model
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  interface
    integer(c_int) function pthread_create(thread, attributes, run, argument) bind(c)
      import
      integer(c_intptr_t) :: thread
      type(c_ptr), value :: attributes, argument
      type(c_funptr), value :: run
    end function
    integer(c_int) function pthread_join(thread, result) bind(c)
      import
      integer(c_intptr_t), value :: thread
      type(c_ptr), value :: result
    end function
  end interface
  type(gridcast_comm) :: world
  type(gridcast_request) :: request
contains
  subroutine with_a_restore()
    type(gridcast_state) :: state
    call world%restore(state)
    print *, "went on"
  end subroutine

  type(c_ptr) function wait_for_request(argument) bind(c)
    type(c_ptr), value :: argument
    call request%wait()
    wait_for_request = argument
  end function

  subroutine with_a_thread()
    integer(c_intptr_t) :: thread
    real(8) :: mine(2), too_long(3)
    call world%start(gridcast_barrier, request)
    if (pthread_create(thread, c_null_ptr, c_funloc(wait_for_request), c_null_ptr) /= 0) error stop
    if (pthread_join(thread, c_null_ptr) /= 0) error stop
    mine = 1
    too_long = 0
    call world%allreduce(mine, too_long, gridcast_sum)
    print *, "went on"
  end subroutine
end module

program missed_skips
  use missed_skips_model
  implicit none
  type(gridcast_outcome) :: outcome
  character(10) :: name

  call gridcast_join(world)
  call get_command_argument(1, name)
  if (name == "restore") call world%batch(with_a_restore, outcome)
  if (name == "thread") call world%batch(with_a_thread, outcome)
  if (outcome%status /= gridcast_refused) error stop "the batch was not refused"
end program
