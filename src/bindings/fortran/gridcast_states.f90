! What a checkpoint holds: named buffers. It is a plain value, like gridcast::RankState.
module gridcast_states
  use gridcast_buffers
  use gridcast_c
  use gridcast_outcomes
  implicit none
  private
  public :: issue_with_state, saving, restoring, starting_over, c_flush

  enum, bind(c)
    enumerator :: saving, restoring, starting_over
  end enum

  type :: named_buffer
    character(kind=c_char), allocatable :: name(:)
    type(c_buffer) :: buffer
  end type

  ! It only says where its variables lie. So make it anew after allocating one of them again.
  type, public :: gridcast_state
    type(named_buffer), allocatable, private :: parts(:)
  contains
    procedure :: add
  end type

  type, bind(c) :: c_state_part
    type(c_ptr) :: name, data
    integer(c_size_t) :: bytes
  end type

  abstract interface
    integer(c_int) function of_state(comm, state, parts) bind(c)
      import
      type(c_ptr), value :: comm
      type(c_state_part), target :: state(*)
      integer(c_size_t), value :: parts
    end function
  end interface
  procedure(of_state), bind(c, name="gridcast_save") :: c_save
  procedure(of_state), bind(c, name="gridcast_restore") :: c_restore
  procedure(of_state), bind(c, name="gridcast_start_over") :: c_start_over

  interface
    integer(c_int) function c_flush(comm) bind(c, name="gridcast_flush")
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function c_start_save(comm, state, parts, request) &
      bind(c, name="gridcast_start_save")
      import
      type(c_ptr), value :: comm
      type(c_state_part), target :: state(*)
      integer(c_size_t), value :: parts
      type(c_ptr), intent(out) :: request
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
    longer(size(longer))%name = transfer(trim(name)//c_null_char, [c_null_char])
    longer(size(longer))%buffer = buffer
    call move_alloc(longer, state%parts)
  end subroutine

  ! With `request`, a save only starts.
  subroutine issue_with_state(comm, what, state, outcome, request)
    type(c_ptr), value :: comm
    integer, intent(in) :: what
    type(gridcast_state), target :: state
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_ptr), intent(out), optional :: request
    type(c_state_part), allocatable :: spelled(:)
    integer(c_size_t) :: parts, i
    parts = 0
    if (allocated(state%parts)) parts = size(state%parts)
    allocate (spelled(parts))
    do i = 1, parts
      associate (buffer => state%parts(i)%buffer)
        spelled(i) = c_state_part(c_loc(state%parts(i)%name), buffer%start, buffer%bytes)
        if (buffer%flaw /= flawless) spelled(i) = c_state_part(spelled(i)%name, c_null_ptr, 1)
      end associate
    end do
    if (present(request)) then
      call report(c_start_save(comm, spelled, parts, request), outcome)
    else if (what == saving) then
      call report(c_save(comm, spelled, parts), outcome)
    else if (what == restoring) then
      call report(c_restore(comm, spelled, parts), outcome)
    else
      call report(c_start_over(comm, spelled, parts), outcome)
    end if
  end subroutine
end module
