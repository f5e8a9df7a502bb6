! A checkpoint on disk, which is read with no job, like gridcast::StoredCheckpoint.
module gridcast_stored_checkpoints
  use gridcast_c
  use gridcast_outcomes
  use gridcast_states
  implicit none
  private

  type, public :: gridcast_stored
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: open => open_stored
    procedure :: ranks => stored_ranks
    procedure :: bytes => stored_bytes
    procedure :: read => read_stored
    procedure :: close => close_stored
  end type

  interface
    integer(c_int) function c_open_stored(folder, name, stored) bind(c, name="gridcast_open_stored")
      import
      character(kind=c_char), intent(in) :: folder(*), name(*)
      type(c_ptr), intent(out) :: stored
    end function
    integer(c_int) function c_stored_ranks(stored) bind(c, name="gridcast_stored_ranks")
      import
      type(c_ptr), value :: stored
    end function
    integer(c_int) function c_stored_bytes(stored, rank, part, bytes) &
      bind(c, name="gridcast_stored_bytes")
      import
      type(c_ptr), value :: stored
      integer(c_int), value :: rank
      character(kind=c_char), intent(in) :: part(*)
      integer(c_size_t), intent(inout) :: bytes
    end function
    integer(c_int) function c_read_stored(stored, rank, state, name_sizes, parts) &
      bind(c, name="gridcast_read_stored_with_forms")
      import
      type(c_ptr), value :: stored
      integer(c_int), value :: rank
      type(c_state_part), target :: state(*)
      integer(c_size_t), intent(in) :: name_sizes(*)
      integer(c_size_t), value :: parts
    end function
    subroutine c_close_stored(stored) bind(c, name="gridcast_close_stored")
      import
      type(c_ptr), value :: stored
    end subroutine
  end interface

contains

  ! Without a `name`, it takes the newest.
  subroutine open_stored(stored, folder, name, outcome)
    class(gridcast_stored), intent(inout) :: stored
    character(*), intent(in) :: folder
    character(*), intent(in), optional :: name
    type(gridcast_outcome), intent(out), optional :: outcome
    character(:), allocatable :: wanted
    wanted = c_null_char
    if (present(name)) wanted = trim(name)//c_null_char
    call stored%close()
    call report(c_open_stored(trim(folder)//c_null_char, wanted, stored%handle), outcome)
  end subroutine

  integer function stored_ranks(stored)
    class(gridcast_stored), intent(in) :: stored
    stored_ranks = c_stored_ranks(stored%handle)
  end function

  ! The size of one of that rank's parts, or 0 after a failure.
  integer(c_size_t) function stored_bytes(stored, rank, part, outcome) result(bytes)
    class(gridcast_stored), intent(in) :: stored
    integer, intent(in) :: rank
    character(*), intent(in) :: part
    type(gridcast_outcome), intent(out), optional :: outcome
    integer(c_int) :: status
    bytes = 0
    status = c_stored_bytes(stored%handle, rank, trim(part)//c_null_char, bytes)
    call report(status, outcome)
  end function

  ! Fills any of that rank's parts, in any order. A failure writes nothing.
  subroutine read_stored(stored, rank, state, outcome)
    class(gridcast_stored), intent(in) :: stored
    integer, intent(in) :: rank
    type(gridcast_state), target :: state
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_state_part), allocatable :: spelled(:)
    integer(c_size_t), allocatable :: name_sizes(:)
    call spell(state, spelled, name_sizes)
    call report(c_read_stored(stored%handle, rank, spelled, name_sizes, &
                              size(spelled, kind=c_size_t)), outcome)
  end subroutine

  subroutine close_stored(stored)
    class(gridcast_stored), intent(inout) :: stored
    call c_close_stored(stored%handle)
    stored%handle = c_null_ptr
  end subroutine
end module
