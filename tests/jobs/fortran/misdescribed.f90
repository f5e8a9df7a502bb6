! Parts of records that gfortran misdescribes. It prints what the compiler alone makes of each, and
! then its exact sum, which is 6 on one rank.
program main
  use gridcast
  implicit none
  type :: cell
    real(8) :: depth, salt
  end type
  type :: viewer
    real(8), pointer :: salts(:)
  end type
  type :: grid
    real(8), allocatable :: salts(:)
  end type
  type(gridcast_comm) :: world
  type(cell), target :: cells(3) = [cell(100, 1), cell(100, 2), cell(100, 3)]
  type(viewer) :: view
  type(grid) :: copy
  character(16) :: way

  call get_command_argument(1, way)
  call gridcast_join(world)
  if (way == "associate") then
    call point(view%salts)
    associate (salts => view%salts)
      call add_up(salts(1), salts(2), salts(3))
    end associate
  else
    copy = grid(salts=cells%salt)
    call add_up(copy%salts(1), copy%salts(2), copy%salts(3))
  end if
  call world%free()

contains

  subroutine point(salts)
    real(8), pointer, intent(out) :: salts(:)
    salts => cells%salt
  end subroutine

  subroutine add_up(first, second, third)
    real(8), intent(in) :: first, second, third
    real(8) :: total
    call world%allreduce([first, second, third], total, gridcast_exact)
    print "(a, i0, a, i0)", "alone ", nint(first + second + third), ", summed ", nint(total)
  end subroutine
end program
