! usage: cut_short FORM, on three ranks. Rank 1 kills rank 2 once a long allgather has begun to write
! its output, which is "separate" from the input or "overlapping". The survivors then gather again.
! The links must be slow enough for the call to take seconds.
program cut_short
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  interface
    integer(c_int) function own_process() bind(c, name="getpid")
      import
    end function
    subroutine send_signal(process, signal) bind(c, name="kill")
      import
      integer(c_int), value :: process, signal
    end subroutine
  end interface
  integer, parameter :: length = 2**19
  type(gridcast_comm) :: world
  type(gridcast_request) :: request
  type(gridcast_outcome) :: outcome
  real(8), allocatable, target :: blocks(:, :), separate(:), given(:)
  real(8), pointer, contiguous :: mine(:)
  real(8), pointer, volatile :: watched(:)
  character(16) :: form
  integer :: rank, processes(3)

  call gridcast_join(world)
  call get_command_argument(1, form)
  rank = world%rank()
  allocate (blocks(length, 0:2), source=-1d0)
  allocate (separate(length))
  mine => separate
  if (form == "overlapping") mine => blocks(:, 2)  ! Where rank 2's block is to land.
  allocate (given(length))
  call random_number(given)  ! Constants would be compressed to nothing.
  given(::1024) = 0
  given = given + rank + 1
  mine = given
  call world%allgather(own_process(), processes)

  call world%start(gridcast_allgather, request, gridcast_buffer(mine), gridcast_buffer(blocks), &
                   zero_copy=.true.)
  if (rank == 1) then
    watched => blocks(::1024, 2)
    do while (all(watched /= 3))
    end do
    call send_signal(processes(3), 9)
  end if
  call request%wait(outcome)
  if (outcome%status /= gridcast_membership_changed) error stop "FAILED: expected a loss"
  if (any(mine /= given) .or. any(blocks(:, :1) /= -1)) error stop "FAILED: expected no change"
  if (form == "separate" .and. any(blocks(:, 2) /= -1)) error stop "FAILED: expected no part of a block"

  call world%allgather(mine(1), blocks(:3, 2))
  if (any(blocks(:2, 2) /= [1, 2])) error stop "FAILED: expected two blocks"
  print "(a)", "passed"
end program
