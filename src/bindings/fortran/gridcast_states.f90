! What a checkpoint holds: named buffers. It is a plain value, like gridcast::RankState.
module gridcast_states
  use gridcast_buffers
  use gridcast_c
  use gridcast_outcomes
  implicit none
  private
  public :: issue_with_state, saving, restoring, starting_over, stepping, stepping_replayably, &
    c_flush, spell, c_state_part

  enum, bind(c)
    enumerator :: saving, restoring, starting_over, stepping, stepping_replayably
  end enum

  ! Mirrored in freed_memory.c.
  type, bind(c) :: c_claim
    integer(c_int64_t) :: watch = 0, frees = 0
  end type

  type :: named_buffer
    character(kind=c_char), allocatable :: name(:)
    type(c_buffer) :: buffer
    type(c_claim) :: claim
  end type

  ! It only says where its variables lie. So make it anew after allocating one of them again, or
  ! the calls that take it are refused.
  type, public :: gridcast_state
    type(named_buffer), allocatable, private :: parts(:)
  contains
    procedure :: add
  end type

  type, bind(c) :: c_state_part
    type(c_ptr) :: name, data
    integer(c_size_t) :: bytes
  end type

  interface
    type(c_claim) function watch(start) bind(c, name="gridcast_fortran_watch")
      import
      type(c_ptr), value :: start
    end function
    logical(c_bool) function was_freed(claim) bind(c, name="gridcast_fortran_was_freed")
      import
      type(c_claim), intent(in) :: claim
    end function
    integer(c_int) function c_flush(comm) bind(c, name="gridcast_flush")
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function c_issue_with_forms(comm, what, state, name_sizes, parts, request) &
      bind(c, name="gridcast_issue_with_forms")
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: what
      type(c_state_part), target :: state(*)
      integer(c_size_t), intent(in) :: name_sizes(*)
      integer(c_size_t), value :: parts
      type(c_ptr), optional :: request
    end function
  end interface

contains

  ! `buffer` is gridcast_buffer(variable) or gridcast_bytes(). A wrong one has the call refused.
  subroutine add(state, name, buffer)
    class(gridcast_state), intent(inout) :: state
    character(*), intent(in) :: name
    type(c_buffer), target, intent(in) :: buffer
    type(named_buffer), allocatable :: longer(:)
    if (.not. allocated(state%parts)) allocate (state%parts(0))
    allocate (longer(size(state%parts) + 1))
    longer(:size(state%parts)) = state%parts
    longer(size(longer))%name = transfer(trim(trim(name)//form_of(buffer))//c_null_char, [c_null_char])
    longer(size(longer))%buffer = buffer
    if (has_memory(buffer)) longer(size(longer))%claim = watch(buffer%start)
    call move_alloc(longer, state%parts)
  end subroutine

  logical function has_memory(buffer)
    type(c_buffer), intent(in) :: buffer
    has_memory = buffer%flaw == flawless .and. buffer%bytes > 0 .and. c_associated(buffer%start)
  end function

  ! What follows a name for a restore to compare, as docs/checkpoint-format.md spells it.
  character(200) function form_of(buffer) result(form)
    type(c_buffer), intent(in) :: buffer
    logical :: is_long
    form = ""
    if (buffer%letter == " ") return
    write (form, "(3a, i0)") c_null_char, &
      merge("|", "<", buffer%element_size == 1 .or. buffer%letter == "S"), buffer%letter, &
      buffer%element_size/merge(4, 1, buffer%letter == "U")
    is_long = (buffer%letter == "f" .and. buffer%element_size == 16) .or. &
              (buffer%letter == "c" .and. buffer%element_size == 32)
    if (buffer%bytes > buffer%element_size .or. is_long) form = trim(form)//c_null_char
    if (buffer%bytes > buffer%element_size) &
      write (form(len_trim(form) + 1:), "(*(i0, :, 'x'))") buffer%extents(buffer%dimensions:1:-1)
    if (is_long) form = trim(form)//c_null_char//"long double"
  end function

  subroutine spell(state, spelled, name_sizes)
    type(gridcast_state), target :: state
    type(c_state_part), allocatable, intent(out) :: spelled(:)
    integer(c_size_t), allocatable, intent(out) :: name_sizes(:)
    integer(c_size_t) :: parts, i
    parts = 0
    if (allocated(state%parts)) parts = size(state%parts)
    allocate (spelled(parts), name_sizes(parts))
    do i = 1, parts
      name_sizes(i) = size(state%parts(i)%name) - 1
      associate (buffer => state%parts(i)%buffer)
        spelled(i) = c_state_part(c_loc(state%parts(i)%name), buffer%start, buffer%bytes)
        if (buffer%flaw /= flawless) spelled(i) = c_state_part(spelled(i)%name, c_null_ptr, 1)
        if (.not. has_memory(buffer)) cycle
      end associate
      if (was_freed(state%parts(i)%claim)) name_sizes(i) = -1
    end do
  end subroutine

  ! With `request`, a save only starts.
  subroutine issue_with_state(comm, what, state, outcome, request)
    type(c_ptr), value :: comm
    integer, intent(in) :: what
    type(gridcast_state), target :: state
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_ptr), intent(out), optional :: request
    type(c_state_part), allocatable :: spelled(:)
    integer(c_size_t), allocatable :: name_sizes(:)
    call spell(state, spelled, name_sizes)
    call report(c_issue_with_forms(comm, what, spelled, name_sizes, size(spelled, kind=c_size_t), &
                                   request), outcome)
  end subroutine
end module
