! What a variable is, as a buffer. Its declaration gives the type and the size of its elements, so
! each intrinsic type has its own procedures, which specifics.cmake writes.
module gridcast_buffers
  use gridcast_c
  implicit none
  private
  public :: described, emptied, gridcast_buffer, gridcast_bytes, flawless, strided, assumed_size, &
    unallocated, of_known_length

  ! Both are mirrored in layout.c, as far as that needs them.
  enum, bind(c)
    enumerator :: flawless = 0, strided, assumed_size, unallocated
  end enum

  type, bind(c), public :: c_buffer
    type(c_ptr) :: start = c_null_ptr
    integer(c_size_t) :: bytes = 0, element_size = 1
    integer(c_int) :: type = raw_bytes, flaw = flawless
    ! The rest is for a state, and only gridcast_buffer() gives it. specifics.cmake has the letters.
    character(kind=c_char) :: letter = " "
    integer(c_int) :: dimensions = 0
    integer(c_size_t) :: extents(7) = 0
  end type

  interface
    subroutine locate(array, is_contiguous, buffer) bind(c, name="gridcast_fortran_locate")
      import
      type(*), target :: array(..)
      logical(c_bool), value :: is_contiguous
      type(c_buffer), target :: buffer
    end subroutine
  end interface

  ! A blocking call's argument, which may be the compiler's copy.
  interface described
    module procedure :: described_bytes
    include "names_of_described.inc"
  end interface

  ! A request's variable.
  interface gridcast_buffer
    include "names_of_request_buffer.inc"
  end interface

contains

  include "described.inc"
  include "request_buffer.inc"

  ! Any memory, such as that of a derived type: gridcast_bytes(c_loc(x), c_sizeof(x)).
  type(c_buffer) function gridcast_bytes(start, bytes)
    type(c_ptr), value :: start
    integer(c_size_t), value :: bytes
    gridcast_bytes = c_buffer(start, bytes)
  end function

  type(c_buffer) function described_bytes(buffer)
    type(c_buffer), target, intent(in) :: buffer
    described_bytes = buffer
  end function

  ! For an array that is known not to be of assumed size, whatever its descriptor may suggest.
  type(c_buffer) function of_known_length(array) result(buffer)
    real(8), target, intent(in) :: array(..)
    buffer = c_buffer(element_size=storage_size(array, c_size_t)/8, type=f64)
    call locate(array, logical(is_contiguous(array), c_bool), buffer)
  end function

  ! No elements, of the same type.
  type(c_buffer) function emptied(buffer)
    type(c_buffer), intent(in) :: buffer
    emptied = c_buffer(element_size=buffer%element_size, type=buffer%type)
  end function
end module
