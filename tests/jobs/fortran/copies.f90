! usage: copies CASE, on two ranks.
program copies
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  type(gridcast_request) :: request, copy
  integer, target :: one = 1, sums(3) = -1
  character(40) :: which

  call gridcast_join(world)
  call get_command_argument(1, which)
  if (which == "wait" .or. which == "test") call stale_request()
  if (which == "leave") call leave_by_name()
  if (which == "scope") call leave_the_scope()
  if (which == "overwrite") call overwrite()
  if (which == "communicator") call stale_communicator()
  if (which == "new_handle") call stale_copies_with_a_new_handle()
  if (which == "correct") call correct_copies()
  if (which == "result") call result_of_a_function()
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

  subroutine leave_the_scope()
    block
      type(gridcast_request) :: local
      call world%start(gridcast_barrier, local)
    end block
    call expect(.false., "the end of the block to stop the program")
  end subroutine

  subroutine leave_by_name()
    type(gridcast_comm) :: outer, inner, found
    call world%duplicate("outer", outer)
    call outer%duplicate("inner", inner)
    call outer%leave()
    call outer%barrier(outcome)
    call expect(outcome%status == gridcast_invalid_argument, "no call on a closed split")
    call world%reopen("outer", found)
    call expect(.not. found%is_open(), "its name to be gone")
    call world%reopen("outer/inner", found)
    call found%allreduce(one, sums(1), gridcast_sum)
    call expect(sums(1) == 2, "a sum on its child, found by path")
    call world%leave()
    call world%barrier(outcome)
    call expect(outcome%status == gridcast_evicted, "no call after leaving the job")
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

  ! The library has had many chances to give the new communicator the handle of a freed one.
  subroutine stale_copies_with_a_new_handle()
    type(gridcast_comm) :: part, stale(40), kept(40), given
    character(8) :: name
    integer :: i, j
    do i = 1, size(stale)
      write (name, "(i0)") i
      call world%duplicate("freed"//name, part)
      stale(i) = part
      call part%free()
      call world%duplicate("kept"//name, kept(i))
    end do
    do i = 1, size(stale)
      call expect(.not. stale(i)%is_open(), "a copy to stay closed")
      do j = 1, size(kept)
        given = stale(i)
        given%handle = kept(j)%handle
        call expect(given%is_open(), "a copy with a live handle to be open")
      end do
    end do
    do j = 1, size(kept)
      stale(j)%handle = kept(j)%handle
      call stale(j)%allreduce(one, sums(1), gridcast_sum)
      call expect(sums(1) == 2 .and. kept(j)%successes() == 1, "a sum on the live communicator")
    end do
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
  end subroutine

  subroutine result_of_a_function()
    request = started(1)
    call request%wait()
    call expect(sums(1) == 2, "the sum of a function's result")
  end subroutine
end program
