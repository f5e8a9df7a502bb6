! What a variable is, as a buffer. gfortran's own descriptions are not all true.
module gridcast_buffers
  use gridcast_c
  implicit none
  private
  public :: described, shaped, typed, classified, scalar, emptied, holds_allocations, &
    seems_to_hold_allocations, gridcast_buffer

  ! A request outlives the statement that starts it, and so must not be given a temporary of the
  ! compiler's. intent(inout) makes an expression or a vector subscript a compile error. With
  ! bind(c), a section such as cells%height comes with its stride, and not as a packed copy. But
  ! gfortran then moves an allocatable `cells` for good, so there the copy is known and refused.
  ! Without `target`, its optimizer takes it that no later call, such as wait(), changes `variable`.
  interface
#ifdef __GFORTRAN__
    type(c_buffer) function gridcast_buffer(variable)
#else
    type(c_buffer) function gridcast_buffer(variable) bind(c, name="gridcast_fortran_buffer")
#endif
      import
      type(*), dimension(..), asynchronous, target, intent(inout) :: variable
    end function
  end interface

#ifdef __GFORTRAN__
  ! In gfortran_layouts.c. Without bind(c), they get the compiler's own records.
  interface
    logical function gridcast_may_be_assumed_size(array)
      type(*), dimension(..) :: array
    end function
    type(c_ptr) function gridcast_dynamic_type(variable)
      import
      class(*) :: variable
    end function
    type(c_ptr) function gridcast_type_of_elements(array)
      import
      type(*), dimension(..) :: array
    end function
    logical function gridcast_is_whole_but_for_its_span(array)
      type(*), dimension(..) :: array
    end function
    integer(c_size_t) function gridcast_size_of_extended_elements(array)
      import
      type(*), dimension(..) :: array
    end function
    logical function gridcast_has_parts(array)
      type(*), dimension(..) :: array
    end function
    logical function gridcast_is_part_of_each(array)
      type(*), dimension(..) :: array
    end function
    integer(c_int) function gridcast_holds_allocations(dynamic_type, start, bytes) bind(c)
      import
      type(c_ptr), value :: dynamic_type, start
      integer(c_size_t), value :: bytes
    end function
    integer(c_int) function gridcast_seems_to_hold_allocations(start, bytes, element_size) bind(c)
      import
      type(c_ptr), value :: start
      integer(c_size_t), value :: bytes, element_size
    end function
  end interface
#endif

contains

  ! For an argument of any type and rank.
  type(c_buffer) function described(array)
    type(*), dimension(..), target :: array
    described = c_describe(array)
#ifdef __GFORTRAN__
    if (gridcast_may_be_assumed_size(array)) described%flaw = assumed_size
#endif
  end function

  ! For an assumed-shape array. If it looks like an assumed-size one, it is a section like a(5:3).
  type(c_buffer) function shaped(array)
    type(*), dimension(..), target :: array
    shaped = c_describe(array)
#ifdef __GFORTRAN__
    if (shaped%flaw == strided .and. gridcast_is_whole_but_for_its_span(array)) shaped%flaw = flawless
#endif
    if (shaped%flaw /= assumed_size) return
    shaped%flaw = flawless
    shaped%bytes = 0
  end function

  ! For one that its caller has passed as the intrinsic type of `mold`, or as strings of `length`
  ! such characters. A pointer to cells%depth may have the type and element size of `cells`, and
  ! state%waves%im has those of `waves`, and its address too.
  type(c_buffer) function typed(array, mold, length)
    type(*), dimension(..), target :: array, mold
    integer(c_size_t), intent(in), optional :: length
    type(c_buffer) :: element
    typed = shaped(array)
#ifdef __GFORTRAN__
    if (.not. gridcast_has_parts(array)) return
    element = c_describe(mold)
    if (present(length)) element%element_size = length*element%element_size
    if (typed%element_size /= element%element_size .and. typed%bytes > 0) typed%flaw = strided
    typed%element_size = element%element_size
    typed%type = element%type
#endif
  end function

  ! For an assumed-shape array that its caller has passed as class(*), and for no other.
  type(c_buffer) function classified(array)
    type(*), dimension(..), target :: array
    integer(c_size_t) :: true_size
    classified = shaped(array)
#ifdef __GFORTRAN__
    true_size = gridcast_size_of_extended_elements(array)
    if (true_size > 0) then
      classified = c_buffer(classified%start, true_size*product(max(0_c_size_t, &
        shape(array, c_size_t))), true_size, classified%type, flawless)
    end if
    if (gridcast_is_part_of_each(array) .and. classified%bytes > 0) classified%flaw = part_of_each
    if (classified%flaw == flawless) classified%dynamic_type = gridcast_type_of_elements(array)
#endif
  end function

  ! All of its dynamic type.
  type(c_buffer) function scalar(variable)
    class(*), target :: variable
    integer, parameter :: wide = selected_char_kind("ISO_10646")
    select type (variable)
    type is (integer(c_int32_t))
      scalar = c_describe(variable)
    type is (integer(c_int64_t))
      scalar = c_describe(variable)
    type is (real(c_float))
      scalar = c_describe(variable)
    type is (real(c_double))
      scalar = c_describe(variable)
    type is (complex(c_float_complex))
      scalar = c_describe(variable)
    type is (complex(c_double_complex))
      scalar = c_describe(variable)
    type is (character(*))  ! gfortran's storage_size() would give the size of one character.
      scalar = bytes_of(variable, len(variable, c_size_t))
    type is (character(*, wide))
      scalar = bytes_of(variable, 4*len(variable, c_size_t))
    class default
      scalar = bytes_of(variable, storage_size(variable, c_size_t)/8)
#ifdef __GFORTRAN__
      scalar%dynamic_type = gridcast_dynamic_type(variable)
#endif
    end select
  end function

  ! Whether an element has an allocated component. `blocks` does not know its type, and is taken
  ! to have that of `mine`.
  logical function holds_allocations(buffer, other)
    type(c_buffer), intent(in) :: buffer, other
    holds_allocations = .false.
#ifdef __GFORTRAN__
    holds_allocations = 0 /= gridcast_holds_allocations( &
      merge(buffer%dynamic_type, other%dynamic_type, c_associated(buffer%dynamic_type)), &
      buffer%start, buffer%bytes)
#endif
  end function

  ! The same, as far as can be told where neither knows its type.
  logical function seems_to_hold_allocations(buffer, other)
    type(c_buffer), intent(in) :: buffer, other
    seems_to_hold_allocations = .false.
#ifdef __GFORTRAN__
    if (c_associated(buffer%dynamic_type) .or. c_associated(other%dynamic_type)) return
    seems_to_hold_allocations = &
      0 /= gridcast_seems_to_hold_allocations(buffer%start, buffer%bytes, buffer%element_size)
#endif
  end function

  type(c_buffer) function bytes_of(variable, bytes)
    type(*), target :: variable
    integer(c_size_t), intent(in) :: bytes
    bytes_of = c_buffer(c_loc(variable), bytes, bytes, 0, flawless)
  end function

  type(c_buffer) function emptied(buffer)
    type(c_buffer), intent(in) :: buffer
    emptied = buffer
    emptied%bytes = 0
  end function
end module
