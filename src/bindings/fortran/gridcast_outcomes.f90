! How a call ended, copied out of the C API.
module gridcast_outcomes
  use gridcast_bodies
  use gridcast_c
  implicit none

  type :: gridcast_outcome
    integer :: status = gridcast_ok, collective = 0
    integer(c_int64_t) :: sequence = 0
    integer, allocatable :: members(:), left(:), came(:), culprits(:)
    character(:), allocatable :: algorithm, message, reason
    logical :: provisional = .false.  ! The call was inside a batch.
    logical :: saved = .false.  ! It has confirmed a checkpoint.
    integer :: peer = -1, tag = 0  ! These three are a message's.
    integer(c_size_t) :: bytes = 0
  contains
    procedure :: ok
  end type

contains

  logical function ok(outcome)
    class(gridcast_outcome), intent(in) :: outcome
    ok = outcome%status == gridcast_ok
  end function

  ! Every call ends here: it gives its outcome, or its failure leaves a batch, or it stops.
  subroutine report(status, outcome)
    integer(c_int), intent(in) :: status
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_outcome), pointer :: last
    type(c_envelope) :: envelope
    if (status == gridcast_ok .and. .not. present(outcome)) return
    if (.not. present(outcome)) then
      if (leave_failure_to_batch() /= 0) then
        call leave_failed_body()
        return
      end if
    end if
    call c_f_pointer(c_last_outcome(), last)
    if (.not. present(outcome)) call stop_for(status, text_at(last%message))
    outcome%status = status
    outcome%collective = last%collective
    outcome%sequence = last%sequence
    outcome%members = ranks_at(last%members)
    outcome%left = ranks_at(last%left)
    outcome%came = ranks_at(last%came)
    outcome%culprits = ranks_at(last%culprits)
    outcome%algorithm = text_at(last%algorithm)
    outcome%message = text_at(last%message)
    outcome%reason = text_at(last%reason)
    outcome%provisional = last%provisional /= 0
    outcome%saved = last%saved /= 0
    envelope = c_last_envelope()
    outcome%peer = envelope%peer
    outcome%tag = int(envelope%tag)
    outcome%bytes = envelope%bytes
  end subroutine

  ! For a failure that the program has given no `outcome` for.
  subroutine stop_for(status, message)
    integer, intent(in) :: status
    character(*), intent(in) :: message
    if (status == gridcast_stopped) stop 75, quiet=.true.
    if (status == gridcast_moved) stop 0, quiet=.true.  ! The rank goes on in another process.
    call stop_with(message)
  end subroutine

  subroutine stop_with(message)
    character(*), intent(in) :: message
    error stop "gridcast: "//message
  end subroutine

  function ranks_at(list) result(ranks)
    type(c_ranks), intent(in) :: list
    integer :: ranks(list%count)
    integer(c_int), pointer :: theirs(:)
    if (list%count == 0) return
    call c_f_pointer(list%ranks, theirs, [list%count])
    ranks = theirs
  end function

  ! gfortran keeps a deferred length in a static variable, which all threads would share.
  function text_at(start) result(text)
    type(c_ptr), intent(in) :: start
    character(c_strlen(start)) :: text
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(start, letters, [len(text)])
    text = transfer(letters, text)
  end function
end module
