! Saves, makes a mistake, and restores after the death of rank 2.
program saves
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  interface
    subroutine die(code) bind(c, name="_exit")
      import
      integer(c_int), value :: code
    end subroutine
  end interface
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  type(gridcast_request) :: saving
  type(gridcast_state) :: state, strided
  integer, target :: step
  real(8), target :: field(3, 4)

  call gridcast_join(world)
  step = 0
  field = 0
  call state%add("step", gridcast_buffer(step))
  call state%add("field", gridcast_buffer(field))
  if (.not. world%rejoined()) then
    call world%restore(state, outcome)
    call expect(outcome%status == gridcast_no_checkpoint)
    call world%start_over(state)
    step = 7
    field = world%rank()
    call world%start_save(state, saving)
    step = -1
    field = -1
    call saving%wait(outcome)
    call expect(outcome%ok() .and. outcome%collective == gridcast_save)
    call strided%add("field", gridcast_buffer(field(1, :)))
    call world%save(strided, outcome)
    call expect(outcome%status == gridcast_refused)
    if (world%rank() == 2) call die(3)
  end if
  call world%barrier(outcome)
  call expect(outcome%status == gridcast_restore_needed)
  call world%restore(state)
  call expect(step == 7 .and. all(field == world%rank()))
  call world%save(state)
  print *, "passed"
  call world%free()
contains
  subroutine expect(truth)
    logical, intent(in) :: truth
    if (truth) return
    print *, "FAILED: expected otherwise, after ", outcome%message
    call gridcast_abort(1)
  end subroutine
end program
