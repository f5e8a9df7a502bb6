! What allocations.inc.in has in common for all types.
module gridcast_allocations
  use gridcast_c
  use gridcast_outcomes
  implicit none
  private
  public :: from_library, gave_back

  ! Where an array with no elements points.
  complex(c_long_double_complex), target :: nothing

  interface
    integer(c_int) function c_allocate(comm, bytes, start) bind(c, name="gridcast_allocate")
      import
      type(c_ptr), value :: comm
      integer(c_size_t), value :: bytes
      type(c_ptr) :: start
    end function
    integer(c_int) function c_shared_result(comm, name, bytes, start) &
      bind(c, name="gridcast_shared_result")
      import
      type(c_ptr), value :: comm
      character(kind=c_char) :: name(*)
      integer(c_size_t), value :: bytes
      type(c_ptr) :: start
    end function
    integer(c_int) function c_deallocate(start) bind(c, name="gridcast_deallocate")
      import
      type(c_ptr), value :: start
    end function
  end interface

contains

  ! With a `name` it is a shared result. A negative count gives no elements, as in `allocate`.
  type(c_ptr) function from_library(comm, count, element_size, outcome, name) result(start)
    type(c_ptr), value :: comm
    integer, intent(in) :: count
    integer(c_size_t), intent(in) :: element_size
    type(gridcast_outcome), intent(out), optional :: outcome
    character(*), intent(in), optional :: name
    integer(c_int) :: status
    if (present(name)) then
      status = c_shared_result(comm, trim(name)//c_null_char, max(count, 0)*element_size, start)
    else
      status = c_allocate(comm, max(count, 0)*element_size, start)
    end if
    if (status == gridcast_ok .and. count <= 0) start = c_loc(nothing)
    call report(status, outcome)
  end function

  logical function gave_back(start, outcome)
    type(c_ptr), value :: start
    type(gridcast_outcome), intent(out), optional :: outcome
    integer(c_int) :: status
    status = c_deallocate(start)
    gave_back = status == gridcast_ok
    call report(status, outcome)
  end function
end module
