! The body of gridcast_buffer for gfortran, whose callers add `length` if they pass a string. What
! comes through a type(*) argument of the program's has none, so it is only trusted where the
! descriptor says the same.
function gridcast_buffer(variable, length) result(buffer)
  use gridcast_c, only: c_buffer, c_size_t, flawless, maybe_substring, strided
  use gridcast_buffers, only: described
  implicit none
  type(*), dimension(..), target :: variable
  integer(c_size_t), value :: length
  type(c_buffer) :: buffer
  interface
    logical function gridcast_is_packed_copy(array)
      type(*), dimension(..) :: array
    end function
  end interface
  buffer = described(variable)
  if (buffer%flaw == maybe_substring .and. length == buffer%bytes) buffer%flaw = flawless
  if (buffer%flaw == flawless .and. gridcast_is_packed_copy(variable)) buffer%flaw = strided
end function
