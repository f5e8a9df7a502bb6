! usage: packed FAULT, on three ranks. Makes calls fail that are in place, though the compiler gives
! the library copies. FAULT is "mismatch", "refusal", "deadline" or "death", and rank 2 causes it.
program packed
  use gridcast
  implicit none
  interface
    subroutine raise(signal) bind(c)
      integer, value :: signal
    end subroutine
  end interface
  type :: cell
    real(8) :: depth, salt
    character(4) :: name
  end type
  integer, parameter :: forms = 18
  type(gridcast_comm) :: world, comms(forms)
  type(gridcast_outcome) :: outcome
  type(cell), target :: cells(12), before(12)
  complex(8), target :: waves(12)
  real(8) :: separate(12)
  character(8) :: fault, name
  integer :: form, rank, i, status

  call gridcast_join(world)
  call get_command_argument(1, fault)
  rank = world%rank()
  do form = 1, forms  ! Each communicator hears of a death once.
    write (name, "(a, i0)") "form", form
    call world%duplicate(name, comms(form))
    if (fault == "deadline") call comms(form)%set_deadline(0.05d0)
  end do
  call world%barrier(outcome)
  if (fault == "death" .and. rank == 2) call raise(9)
  status = gridcast_membership_changed
  if (fault == "mismatch") status = gridcast_mismatch
  if (fault == "refusal") status = gridcast_refused
  if (fault == "deadline") status = gridcast_deadline_missed

  do form = 1, forms
    before = [(cell(100*rank + i, 35, "ab"//achar(64 + i)//"d"), i=1, 12)]
    cells = before
    waves = cmplx(before%depth, 35, 8)
    separate = -1
    if (rank < 2) then
      call fail(comms(form))
    else if (fault == "mismatch") then
      call comms(form)%barrier(outcome)
    else if (fault == "refusal") then
      call comms(form)%broadcast(i, -1, outcome)
    end if
    call expect(all(cells%depth == before%depth .and. cells%name == before%name), "intact cells")
    call expect(all(waves == cmplx(before%depth, 35, 8)), "intact waves")
    call expect(all(separate == -1) .and. all(cells%salt == 35), "outputs as they were")
  end do
  call world%barrier(outcome)
  print "(a)", "passed"

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (holds) return
    print "('FAILED: expected ', a, ' in form ', i0)", what, form
    error stop
  end subroutine

  subroutine fail(comm)
    type(gridcast_comm), intent(in) :: comm
    integer :: expected
    expected = status
    select case (form)
    case (1)
      call comm%allreduce(cells%depth, cells%depth, gridcast_sum, outcome)
    case (2)
      call comm%reduce(cells(1:6)%depth, cells(11:6:-1)%depth, gridcast_sum, 0, outcome)
    case (3)
      call comm%reduce_scatter(cells(1:3)%depth, cells(2)%depth, gridcast_sum, outcome=outcome)
    case (4)
      call comm%allgather(cells(rank + 1)%depth, cells(1:3)%depth, outcome=outcome)
    case (5)
      call comm%gather(cells(1:4)%depth, cells%depth, 0, outcome=outcome)
    case (6)
      if (rank == 0) call comm%scatter(cells%depth, cells(5:8)%depth, 0, outcome=outcome)
      if (rank == 1) call comm%scatter(cells%depth, separate(:4), 0, outcome=outcome)
    case (7)
      call comm%halo(cells%depth, cells%depth, outcome)
    case (8)
      call comm%allreduce(waves%re, waves%re, gridcast_sum, outcome)
    case (9)
      call comm%allgather(cells(1:4)%name, cells%name, outcome=outcome)
    case (10)
      call sum_up(comm, cells%depth, cells%depth)
    case (11, 12)
      call start_and_wait(comm, cells%depth, cells%depth, zero_copy=form == 12)
    case (13)
      call comm%allreduce(cells%depth, separate, gridcast_sum, outcome)
    case (14)
      call comm%allreduce(cells%depth, cells%salt, gridcast_sum, outcome)
    case (15, 16)  ! Ranks 0 and 1 are refused themselves, which only a call of rank 2's reveals.
      if (form == 15) call comm%allreduce(cells%depth, cells(:5)%depth, gridcast_sum, outcome)
      if (form == 16) call comm%allreduce(waves%re, waves%re, -1, outcome)
      if (outcome%status == gridcast_refused) expected = gridcast_refused
    case (17)
      call comm%allreduce_in_place(cells%depth, gridcast_sum, outcome)
    case (18)
      call comm%reduce_in_place(cells%depth, gridcast_sum, 0, outcome)
    end select
    call expect(outcome%status == expected, "another failure than '"//outcome%message//"'")
  end subroutine

  subroutine sum_up(comm, mine, total)
    type(gridcast_comm), intent(in) :: comm
    real(8), target, intent(in) :: mine(:)
    real(8), target, intent(inout) :: total(:)
    call comm%allreduce(mine, total, gridcast_sum, outcome)
  end subroutine

  subroutine start_and_wait(comm, mine, total, zero_copy)
    type(gridcast_comm), intent(in) :: comm
    real(8), target :: mine(12), total(12)
    logical, intent(in) :: zero_copy
    type(gridcast_request) :: request
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total), &
                    zero_copy=zero_copy)
    call request%wait(outcome)
    call expect(all(total == mine), "two intact copies, since either may be copied back last")
  end subroutine
end program
