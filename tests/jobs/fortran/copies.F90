! usage: copies CASE, on two ranks.
program copies
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  type(gridcast_request) :: request, copy
  integer, asynchronous :: one = 1, sums(3) = -1
  character(40) :: which

  call gridcast_join(world)
  call get_command_argument(1, which)
  if (which == "wait" .or. which == "test") call stale_request()
  if (which == "overwrite") call overwrite()
  if (which == "communicator") call stale_communicator()
  if (which == "correct") call correct_copies()
  print "(a)", "passed"

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "FAILED: expected "//what
  end subroutine

  type(gridcast_request) function started(i)
    integer, intent(in) :: i
    call world%start(gridcast_allreduce, started, gridcast_buffer(one), gridcast_buffer(sums(i)))
  end function

  subroutine stale_request()
    call world%start(gridcast_barrier, request)
    copy = request
    call request%wait(outcome)
    call world%start(gridcast_barrier, request)
    if (which == "wait") call copy%wait(outcome)
    if (which == "test") call copy%test(outcome)
    call expect(.false., "the copy to stop the program")
  end subroutine

  subroutine overwrite()
    call world%start(gridcast_barrier, request)
    request = copy
    call expect(.false., "the assignment to stop the program")
  end subroutine

  subroutine stale_communicator()
    type(gridcast_comm) :: part, same, other
    call world%duplicate("first", part)
    same = part
    call same%barrier()
    call part%free()
    call world%duplicate("second", other)
    call expect(.not. same%is_open(), "the copy to be closed too")
    call same%barrier(outcome)
    call expect(outcome%status == gridcast_invalid_argument, "no call on the copy")
    call same%broadcast(sums, 0, outcome)
    call expect(outcome%status == gridcast_invalid_argument, "no broadcast on the copy")
    call same%free()
    same%handle = other%handle  ! As if it came from C.
    call same%barrier()
    call other%free()
  end subroutine

  subroutine correct_copies()
    type(gridcast_request), allocatable :: requests(:), moved(:)
    type(gridcast_outcome) :: kept
    integer :: i
    requests = [request]
    call world%start(gridcast_barrier, requests(1))
    call requests(1)%wait(outcome)
    kept = outcome
    requests = [requests, request, request]
    do i = 1, 3
      call world%start(gridcast_allreduce, requests(i), gridcast_buffer(one), &
                       gridcast_buffer(sums(i)))
    end do
    call move_alloc(requests, moved)
    do i = 3, 1, -1
      call moved(i)%wait(outcome)
    end do
    call expect(all(sums == 2), "three sums")
    call expect(kept%collective == gridcast_barrier .and. all(kept%members == [0, 1]), &
                "an outcome of its own")
#if __GNUC__ < 13
    ! Later compilers finalise a function's result, which is then an open request out of scope.
    sums = -1
    request = started(1)
    call request%wait()
    call expect(sums(1) == 2, "the sum of a function's result")
#endif
  end subroutine
end program
