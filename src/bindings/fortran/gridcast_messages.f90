! Checks a send's or a receive's arguments, and hands it to the C API.
module gridcast_messages
  use gridcast_buffers
  use gridcast_c
  use gridcast_calls
  use gridcast_outcomes
  implicit none
  private
  public :: post, c_cancel, only_probes

  integer, parameter, public :: gridcast_any_rank = -1, gridcast_any_tag = -1
  integer(c_int), parameter :: uncopied = 1, only_probes = 8, keeps_room = 16

  type, bind(c) :: c_message
    type(c_ptr) :: data = c_null_ptr
    integer(c_size_t) :: bytes = 0
    integer(c_int) :: peer = 0, flags = 0
    integer(c_int64_t) :: tag = 0, ignored = 0, note = 0
    type(c_ptr) :: refusal = c_null_ptr
  end type

  abstract interface
    integer(c_int) function of_message(comm, message, request) bind(c)
      import
      type(c_ptr), value :: comm
      type(c_message), target :: message
      type(c_ptr), optional :: request
    end function
  end interface

  procedure(of_message), bind(c, name="gridcast_send_with") :: c_send
  procedure(of_message), bind(c, name="gridcast_receive_with") :: c_receive
  procedure(of_request), bind(c, name="gridcast_cancel") :: c_cancel

contains

  ! With `request`, it only starts.
  subroutine post(comm, what, buffer, peer, tag, outcome, request, zero_copy, flags)
    type(c_ptr), value :: comm
    integer, intent(in) :: what
    type(c_buffer), target, intent(in) :: buffer
    integer, intent(in) :: peer
    integer, intent(in), optional :: tag, flags
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_ptr), intent(out), optional :: request
    logical, intent(in), optional :: zero_copy
    character(:), allocatable, target :: flaw
    type(c_message) :: message
    integer(c_int) :: status
    message = c_message(buffer%start, buffer%bytes, peer)
    if (present(tag)) message%tag = tag
    if (present(flags)) message%flags = flags
    if (present(zero_copy)) message%flags = merge(uncopied, 0, zero_copy)
    call find_flaw([buffer%flaw], flaw)
    if (what == gridcast_receive .and. message%tag == gridcast_any_tag) then
      message%ignored = not(0_c_int64_t)
    else if (message%tag < 0) then
      flaw = "a tag is not negative"
    end if
    if (allocated(flaw)) then
      flaw = flaw//c_null_char
      message%refusal = c_loc(flaw)
    end if
    if (what == gridcast_send) then
      status = c_send(comm, message, request)
    else
      message%flags = ior(message%flags, keeps_room)
      status = c_receive(comm, message, request)
    end if
    if (allocated(flaw)) deallocate (flaw)  ! A jump out of a batch would leak it.
    call report(status, outcome)
  end subroutine
end module
