! As programs/messages_in_c.c, in Fortran.
program messages
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  interface
    subroutine raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end subroutine
  end interface
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: got
  type(gridcast_request) :: request
  real(8), target :: field(400, 250) = 0
  character(8), target :: word = "........"
  integer :: rank, number
  logical :: is_cancelled

  call gridcast_join(world)
  rank = world%rank()
  if (rank == 2) then
    field(400, 250) = 2.5
    call world%start_send(gridcast_buffer(field), 0, request, tag=1)
    call request%cancel(is_cancelled)
    call check(.not. is_cancelled, 1)
    call world%send("abc", 0, tag=2)
    call world%send("too long!", 0, 3)
    call request%wait()
  else if (rank == 0) then
    call world%probe(gridcast_any_rank, gridcast_any_tag, got)
    call check(got%peer == 2 .and. got%tag == 1 .and. got%bytes == 800000, 2)
    call world%receive(word, 2, tag=2)
    call world%receive(word, 2, 3, got)
    call check(got%status == gridcast_refused .and. got%bytes == 9 .and. word == "abc.....", 3)
    call world%start_receive(gridcast_buffer(field), 2, request, gridcast_any_tag)
    call request%wait(got)
    call check(got%ok() .and. got%collective == gridcast_receive .and. field(400, 250) > 2, 4)
    call world%start_receive(gridcast_buffer(word), 1, request)
    call request%cancel(is_cancelled)
    call check(is_cancelled, 5)
    call world%send(rank, 1, gridcast_any_tag, got)
    call check(got%status == gridcast_refused, 6)
    call world%start_send(gridcast_buffer(field(1, :)), 1, request)
    call request%wait(got)
    call check(got%status == gridcast_refused .and. index(got%reason, "contiguous") > 0, 7)
  end if
  call world%barrier()
  if (rank == 2) call raise(9)
  call world%receive(number, 2, outcome=got)
  call check(got%status == gridcast_membership_changed .and. all(got%left == [2]), 8)
  call world%barrier(got)
  call check(got%status == gridcast_membership_changed, 9)
  call world%send(rank, 1 - rank)
  call world%receive(number, 1 - rank)
  call check(number == 1 - rank, 10)
  print "(a)", "passed."
  call world%free()

contains

  subroutine check(holds, which)
    logical, intent(in) :: holds
    integer, intent(in) :: which
    if (holds) return
    print "(a, i0, a)", "check ", which, " fails"
    call gridcast_abort(3)
  end subroutine
end program
