! Calls on a pointer to a part of an array, which ends where memory begins that cannot be read.
program last_page
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  interface
    type(c_ptr) function aligned_alloc(alignment, bytes) bind(c)
      import
      integer(c_size_t), value :: alignment, bytes
    end function
    integer(c_int) function mprotect(start, bytes, access) bind(c)
      import
      type(c_ptr), value :: start
      integer(c_size_t), value :: bytes
      integer(c_int), value :: access
    end function
  end interface
  type :: cell
    real(8) :: depth, salt
  end type
  integer(c_size_t), parameter :: page = 65536
  integer(c_int8_t), pointer :: memory(:)
  type(cell), pointer :: cells(:)
  real(8), pointer :: salts(:)
  real(8) :: blocks(6) = -1
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome

  call gridcast_join(world)
  call c_f_pointer(aligned_alloc(page, 2*page), memory, [2*page])
  call c_f_pointer(c_loc(memory(page + 1 - 3*16)), cells, [3])
  cells = cell(1, 2)
  if (mprotect(c_loc(memory(page + 1)), page, 0) /= 0) error stop "no guard"
  call point_at_salts(salts, 3)
  call world%allgather(salts, blocks, outcome=outcome)
  call world%gather(salts, blocks, 0, outcome=outcome)
  if (any(blocks /= merge(2, -1, outcome%ok()))) error stop "FAILED: expected the salts, or nothing"

  call point_at_salts(salts, 0)
  if (world%rank() == 0) call world%scatter([7d0, 8d0], blocks(:2), 0, [2, 0])
  if (world%rank() == 1) call world%scatter([7d0, 8d0], salts, 0, [2, 0])
  if (world%rank() == 0 .and. any(blocks(:2) /= [7, 8])) error stop "FAILED: expected the only share"
  print "(a)", "passed"
contains
  subroutine point_at_salts(reals, count)
    real(8), pointer :: reals(:)
    integer, intent(in) :: count
    reals => cells(:count)%salt
  end subroutine
end program
