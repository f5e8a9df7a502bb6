! The Fortran module, on a 2x3 grid whose dead nodes are restarted.
program checks
  use gridcast
  implicit none
  interface
    subroutine raise(signal) bind(c)
      integer, value :: signal
    end subroutine
  end interface
  type(gridcast_comm) :: world, row
  type(gridcast_outcome) :: outcome
  integer, target :: rank

  call gridcast_join(world)
  rank = world%rank()
  if (world%rejoined()) then
    call world%reopen("rows", row)
  else
    call any_type_and_rank_is_a_buffer()
    call wrong_buffers_are_refused()
    call world%broadcast(rank, merge(1, 0, rank == 2), outcome)
    rank = world%rank()
    call expect(outcome%status == gridcast_mismatch .and. only(outcome%culprits, 2), "a culprit")
    call world%split_rows("rows", row)
    if (rank == 4) call raise(9)
    call world%barrier(outcome)
    call expect(outcome%status == gridcast_membership_changed .and. only(outcome%left, 4), "a loss")
  end if
  do
    call world%barrier(outcome)
    if (outcome%ok() .and. size(world%members()) == 6) exit
    call expect(outcome%ok() .or. only(outcome%came, 4), "a return")
  end do
  call expect(row%size() == 3 .and. row%rank() == mod(rank, 3), "a row")
  call row%free()
  call world%free()
  print "(a)", "passed"

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "FAILED: expected "//what
  end subroutine

  logical function only(ranks, one)
    integer, intent(in) :: ranks(:), one
    only = size(ranks) == 1 .and. all(ranks == one)
  end function

  subroutine any_type_and_rank_is_a_buffer()
    integer, parameter :: counts(6) = [1, 0, 2, 1, 1, 1]
    real :: blocks(2, 3), mine(2), back(6), sides(2, 4), halo(2, 4)
    integer(8), target :: one
    integer, target :: root
    double precision :: highest
    character(5) :: word
    type(gridcast_request) :: request
    blocks = reshape([1, 2, 3, 4, 5, 6], shape(blocks))
    call world%scatter(blocks, mine(:counts(rank + 1)), 1, counts)
    call world%gather(mine(:counts(rank + 1)), back, 5, counts)
    call world%broadcast(back, 5)
    call expect(all(back == [blocks]), "the blocks back")
    call world%reduce_scatter(blocks, mine(1), gridcast_sum)
    call world%allgather(mine(1), back)
    call expect(all(back == 6*[blocks]), "sums of blocks")
    call world%reduce(dble(rank), highest, gridcast_max, 0)
    call expect(rank /= 0 .or. highest == 5, "a maximum")
    sides = rank
    call world%halo(sides, halo)
    call expect(all(halo(:, gridcast_east) == rank/3*3 + mod(rank + 1, 3)), "the eastern side")
    word = merge("ocean", "     ", rank == 3)
    call world%broadcast(word, 3)
    call expect(word == "ocean", "a word")
    one = 2_8**40
    call world%start(gridcast_allreduce, request, gridcast_buffer(one), gridcast_buffer(one))
    call request%wait(outcome)
    call expect(one == 6*2_8**40 .and. len(outcome%algorithm) > 0, "a sum in place")
    if (rank == 2) then
      call world%start(gridcast_broadcast, request, input=gridcast_buffer(rank), root=2)
    else
      call world%start(gridcast_broadcast, request, output=gridcast_buffer(root), root=2)
    end if
    call request%wait()
    call expect(rank == 2 .or. root == 2, "a broadcast with one buffer")
  end subroutine

  subroutine wrong_buffers_are_refused()
    real, target :: field(3, 3)
    integer, target :: numbers(3)
    complex, target :: waves(3)
    type(gridcast_request) :: request
    call world%allreduce([(1, 2), (3, 4), (5, 6)], waves, gridcast_sum)
    call expect(waves(3) == (30, 36), "a complex sum")
    field = 1
    if (rank == 3) then
      call world%start(gridcast_allreduce, request, gridcast_buffer(numbers), &
                       gridcast_buffer(field(:, 1)))
    else
      call world%start(gridcast_barrier, request)
    end if
    call request%wait(outcome)
    call expect_refusal("differ in type")
    call expect(only(outcome%culprits, 3) .and. all(field == 1), "one culprit, and no write")
    call world%allreduce(field, field(:, 1), gridcast_sum, outcome)
    call expect_refusal("output")
    call world%allgather(field(1, 1), field, [1, 1], outcome)
    call expect_refusal("one number for each rank")
  end subroutine

  subroutine expect_refusal(words)
    character(*), intent(in) :: words
    call expect(outcome%status == gridcast_refused .and. &
                index(outcome%reason, words) > 0, words//", not "//outcome%message)
  end subroutine
end program
