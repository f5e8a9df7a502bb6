! The ledger's client in Fortran. ../ledger/record.py says what it does and what it prints.
! Calls in a batch have no outcome, so a failure must skip the lines that would record their results.
!
! usage: ledger-fortran STOP_FILE
module ledger
  use gridcast
  implicit none
  integer, parameter :: lengths(0:4) = [1, 100, 300, 9000, 150000]
  type(gridcast_comm) :: world
  integer(8), target :: head(2) = 0, field(2000)
  integer(8) :: row(4), mine(150000), total(150000)
  real(8) :: reals(150000), real_total(150000)
  integer(8), allocatable :: rows(:)
contains
  integer(8) function now()
    call system_clock(now)
  end function

  subroutine note(event, numbers)
    character(*), intent(in) :: event
    integer(8), intent(in) :: numbers(:)
    write (*, "(a, *(1x, i0))") event, now(), head, numbers
    flush (6)
  end subroutine

  subroutine note_outcome(event, outcome)
    character(*), intent(in) :: event
    type(gridcast_outcome), intent(in) :: outcome
    if (outcome%status == gridcast_refused) print '(2a)', "reason ", outcome%reason
    call note(event, [int(outcome%status, 8), outcome%sequence])
  end subroutine

  subroutine note_digest(event, words)
    character(*), intent(in) :: event
    integer(8), intent(in) :: words(0:)
    integer :: at
    call note(event, [sum([(iand(words(at), 2_8**36 - 1)*(mod(at, 251) + 1), at=0, size(words) - 1)])])
  end subroutine

  logical function failed(outcome)
    type(gridcast_outcome), intent(in), optional :: outcome
    failed = .false.
    if (present(outcome)) failed = .not. outcome%ok()
  end function

  recursive subroutine make_calls(outcome)
    type(gridcast_outcome), intent(out), optional :: outcome
    integer :: count, at
    count = lengths(mod(head(1), 5_8))
    do at = 1, count
      mine(at) = row(3) + at - 1
      reals(at) = 1d0/(7*world%rank() + at + 2)
    end do
    call world%allgather(row, rows, outcome=outcome)
    if (failed(outcome)) return
    call note("gathered", rows)
    call world%allreduce(mine(:count), total(:count), gridcast_sum, outcome)
    if (failed(outcome)) return
    call note_digest("summed", total(:count))
    call world%allreduce(reals(:count), real_total(:count), gridcast_sum, outcome)
    if (failed(outcome)) return
    call note_digest("bits", transfer(real_total(:count), total))
    call world%halo(row(3) + [0, 1, 2, 3], total(:4), outcome=outcome)
    if (.not. failed(outcome)) call note("halo", total(:4))
  end subroutine

  recursive subroutine in_a_batch()
    call make_calls()
  end subroutine

  subroutine fill_field()
    integer :: at
    field = [(head(2) + world%rank() + at, at=0, size(field) - 1)]
  end subroutine

  subroutine timestep(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    character(4096) :: stop_file
    logical :: stops
    integer :: at
    call get_command_argument(1, stop_file)
    inquire (file=trim(stop_file), exist=stops)
    row = [head, now(), merge(1_8, 0_8, stops)]
    call note("sent", row(3:))
    if (mod(head(1), 2_8) == 1) then
      call world%batch(in_a_batch, outcome)
    else
      call make_calls(outcome)
    end if
    call note_outcome("stepped", outcome)
    if (failed(outcome)) return
    head(1) = head(1) + 1
    do at = 3, size(rows), 4
      head(2) = mod(31*head(2) + rows(at), 2_8**55)
    end do
    call fill_field()
  end subroutine
end module

program client
  use ledger
  implicit none
  type(gridcast_outcome) :: outcome
  type(gridcast_state) :: state
  logical :: stops

  call gridcast_join(world)
  call note("joined", [int(world%rank(), 8)])
  allocate (rows(4*world%size()), source=0_8)
  call state%add("head", gridcast_buffer(head))
  call state%add("field", gridcast_buffer(field))
  outcome%status = gridcast_restore_needed
  do while (outcome%status == gridcast_restore_needed)
    head = 0
    call fill_field()
    call world%restore(state, outcome)
    call note_outcome("restored", outcome)
    call note_digest("field", field)
    if (any(outcome%status == [gridcast_no_checkpoint, gridcast_state_lost])) then
      call world%start_over(state, outcome)
      call note_outcome("saved", outcome)
    end if
    stops = .false.
    do while (outcome%ok() .and. .not. stops)
      call timestep(outcome)
      stops = rows(4) /= 0
      if (outcome%ok() .and. (stops .or. mod(head(1), 3_8) == 0)) then
        call world%save(state, outcome)
        call note_outcome("saved", outcome)
      end if
      if (outcome%ok() .and. (stops .or. mod(head(1), 6_8) == 0)) then
        call world%flush(outcome)
        call note_outcome("flushed", outcome)
      end if
    end do
  end do
  if (failed(outcome)) stop 1
  call note("finished", [integer(8) ::])
end program
