! A state's array is moved or freed. Each call that takes the state must find it, or be refused.
module moving
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  real(8), allocatable, target :: dye(:), levels(:, :), other(:)
contains
  subroutine shift(field, colour)
    real(8), allocatable, intent(inout) :: field(:)
    real(8), intent(in) :: colour(:)
    field = cshift(colour, 3)
  end subroutine

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (holds) return
    print "(2a)", "FAILED: expected ", what
    error stop 1
  end subroutine

  subroutine expect_refusals(state, name)
    type(gridcast_state) :: state
    character(*), intent(in) :: name
    type(gridcast_outcome) :: outcome
    call world%save(state, outcome)
    call expect(outcome%status == gridcast_refused, "a refused save of "//name)
    call expect(index(outcome%message, "`"//name//"` has been freed") > 0, "the reason")
    call world%begin_timestep(state, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refused timestep")
    call world%restore(state, outcome)
    call expect(outcome%status == gridcast_refused, "a refused restore")
  end subroutine

  subroutine swap_levels()
    type(gridcast_state) :: before, after
    type(gridcast_outcome) :: outcome
    real(8), allocatable :: between(:)
    allocate (other(size(dye)), source=1d0)
    call before%add("dye", gridcast_buffer(dye))
    call before%add("other", gridcast_buffer(other))
    call move_alloc(dye, between)
    call move_alloc(other, dye)
    call move_alloc(between, other)
    call world%save(before, outcome)
    call after%add("dye", gridcast_buffer(dye))
    call after%add("other", gridcast_buffer(other))
    if (outcome%ok()) call world%restore(after)
    call expect(dye(1) == 1, "each level under its own name")
    deallocate (other)
  end subroutine
end module

program moves_its_field
  use, intrinsic :: iso_c_binding
  use moving
  implicit none
  type(gridcast_state) :: state, anew, section, grown
  type(c_ptr) :: place
  real(8) :: colour(1000)
  integer :: i
  colour = [(i, i=1, size(colour))]
  call gridcast_join(world)
  allocate (dye(1000), levels(100000, 3), source=0d0)
  call state%add("dye", gridcast_buffer(dye))
  if (command_argument_count() > 0) call swap_levels()

  do i = 1, 1000  ! Other arrays may come and go.
    allocate (other(i*i), source=0d0)
    deallocate (other)
  end do
  dye(:) = cshift(colour, 3)
  call world%save(state)

  place = c_loc(dye)
  call shift(dye, colour)
  if (c_associated(place, c_loc(dye))) then
    call world%save(state)
  else
    call expect_refusals(state, "dye")
  end if
  call anew%add("dye", gridcast_buffer(dye))
  call world%save(anew)
  dye(:) = 0
  call world%restore(anew)
  call expect(dye(1) == 4, "the saved field")

  call section%add("level", gridcast_buffer(levels(:, 3)))
  deallocate (levels)
  call expect_refusals(section, "level")

  call grown%add("dye", gridcast_buffer(dye))
  dye = [colour, colour]
  call expect_refusals(grown, "dye")
  call world%free()
  print "(a)", "passed"
end program
