! usage: buffers CASE, on two ranks. Rank 0 starts with A's, and rank 1 with B's.
program buffers
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  character(40) :: which
  character :: letter
  integer :: rank

  call gridcast_join(world)
  rank = world%rank()
  letter = merge("A", "B", rank == 0)
  call get_command_argument(1, which)
  select case (which)
  case ("strings"); call strings()
  case ("assumed_sizes"); call assumed_sizes()
  case ("empty_sections"); call empty_sections()
  case ("empty_parts"); call empty_parts()
  case ("two_empty_parts"); call two_empty_parts()
  case ("unallocated_off_the_root"); call unallocated_off_the_root()
  case ("failures"); call failures()
  case ("sum_without_a_copy"); call sum_without_a_copy()
  case ("calls_without_a_copy"); call calls_without_a_copy()
  case ("declined_copies"); call declined_copies()
  case ("started_by_a_wrapper"); call started_by_a_wrapper()
  case ("started_on_a_copy"); call started_on_a_copy()
  case ("kinds_in_request"); call kinds_in_request()
  case ("reshaped"); call reshaped()
  case ("derived_types"); call derived_types()
  case ("any_rank"); call any_rank()
  case ("blocks_of_any_rank"); call blocks_of_any_rank()
  case ("part_of_another_array"); call part_beside_a_request(is_held=.false.)
  case ("part_of_an_open_output"); call part_beside_a_request(is_held=.true.)
  case default; error stop "no such case"
  end select
  print "(a)", "passed"

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "FAILED: expected "//what
  end subroutine

  subroutine strings()
    type :: settings
      character(8) :: name, guard
      character(:), allocatable :: title
    end type
    type(settings) :: run
    character(2) :: pairs(2)
    character(8) :: names(2)
    run%name = repeat(letter, 8)
    run%guard = run%name
    run%title = run%name
    call world%broadcast(run%name(6:7), 0)
    call expect(rank == 0 .or. run%name//run%guard == "BBBBBAABBBBBBBBB", "only the substring")
    call world%allgather(run%title(2:3), pairs)
    call expect(all(pairs == ["AA", "BB"]), "a substring of each")
    call world%gather(run%title, names, 1)
    call expect(rank == 0 .or. all(names == ["AAAAAAAA", "BBBBBBBB"]), "each component")
    call world%scatter(["xx", "yy"], run%guard(7:8), 0)
    call expect(run%guard == repeat(letter, 6)//merge("xx", "yy", rank == 0), "a block")
    call world%broadcast(run%title, 0)
    call expect(run%title == "AAAAAAAA", "all of an allocatable component")
    call world%scatter(names, run%name(7:8), 0, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of another length")
    names = ["a", "b"]
    if (rank == 0) call world%scatter(names, run%name, 0)
    if (rank == 1) call world%scatter("?", run%name, 0)
    call expect(run%name == names(rank + 1), "a share beside an unused string of another length")
  end subroutine

  subroutine assumed_sizes()
    real(8) :: numbers(8)
    numbers = 1
    call sum_assumed_sizes(numbers, numbers, numbers, numbers)
  end subroutine

  subroutine sum_assumed_sizes(a, b, c, d)
    real(8) :: a(*), b(0:*), c(-3:*), d(2, 5:*)
    call expect_no_length(a, "a(*)")
    call expect_no_length(b, "b(0:*)")
    call expect_no_length(c, "c(-3:*)")
    call expect_no_length(d, "d(2, 5:*)")
  end subroutine

  subroutine expect_no_length(array, what)
    real(8) :: array(..)
    character(*), intent(in) :: what
    call world%allreduce(array, array, gridcast_sum, outcome)
    call expect(index(outcome%reason, "assumed-size") > 0, "a refusal to sum "//what)
    call world%broadcast(array, 0, outcome)
    call expect(index(outcome%reason, "assumed-size") > 0, "a refusal to broadcast "//what)
    call world%reduce_scatter([1d0, 1d0], array, gridcast_sum, [2, 0], outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a share in "//what)
    call world%allgather([real(8) ::], array, [0, 1], outcome)
    call expect(outcome%status == gridcast_refused .and. size(outcome%culprits) == 2, &
                "a refusal of blocks in "//what)
  end subroutine

  subroutine empty_sections()
    type :: column
      real(8) :: levels(-3:-1) = 1
      real(8), allocatable :: none(:)
    end type
    type(column) :: water
    real(8) :: mine(10), total(10), field(10, 2)
    integer, volatile :: last
    mine = 1
    do last = 4, 0, -1
      if (last /= 3) call world%allreduce(mine(5:last), total(5:last), gridcast_sum)
      call world%allreduce(field(5:last, :), field(5:last, :), gridcast_sum)
      call world%allgather(mine(5:merge(last, 5, rank == 0)), total(:1), [0, 1])
    end do
    ! These end at -1, as an assumed-size array seems to.
    allocate (water%none(0:-1))
    call world%allreduce(water%none, water%none, gridcast_sum)
    call world%allreduce(water%levels, water%levels, gridcast_sum)
    call expect(all(water%levels == 2), "a sum")
  end subroutine

  subroutine empty_parts()
    type :: cell
      real(8) :: depth, salt
    end type
    type(cell), allocatable :: cells(:)
    real(8), allocatable :: none(:), total(:)
    real(8) :: whole(3)
    allocate (cells(merge(3, 0, rank == 0)), none(0), total(0))
    whole = 1
    call world%reduce_scatter(whole, cells%depth, gridcast_sum, [3, 0], outcome)
    call expect(outcome%ok() .and. all(cells%depth == 2), "a share or none")
    call world%allgather(cells%depth, whole, [3, 0], outcome)
    call expect(outcome%ok() .and. all(whole == 2), "a block or none")
    call parts_on_the_root_alone()
    call world%allreduce(2*none, total, gridcast_sum, outcome)
    call expect(outcome%ok(), "a sum of an empty expression")
    call world%allgather(none, cells(:0)%depth, outcome=outcome)
    call expect(outcome%ok(), "no blocks")
  end subroutine

  subroutine parts_on_the_root_alone()
    type :: cell
      real(8) :: depth, salt
    end type
    type(cell), allocatable :: cells(:), global(:)
    allocate (cells(merge(3, 0, rank == 0)), global(merge(3, 0, rank == 0)), source=cell(0, 0))
    cells%depth = 7
    call world%gather(cells%depth, global%depth, 0, [3, 0], outcome)
    call expect(outcome%ok() .and. all(global%depth == 7), "a gather into a part")
    call world%scatter(global%depth, cells%salt, 0, [3, 0], outcome)
    call expect(outcome%ok() .and. all(cells%salt == 7), "a scatter from a part")
  end subroutine

  subroutine two_empty_parts()
    type :: cell
      real(8) :: depth, salt
    end type
    type(cell), allocatable :: cells(:)
    allocate (cells(0))
    call world%allreduce(cells%depth, cells%salt, gridcast_sum, outcome)
    call expect(outcome%ok(), "an empty sum")
  end subroutine

  subroutine unallocated_off_the_root()
    integer, allocatable, target :: whole(:)
    integer, target :: mine
    type(gridcast_request) :: request
    if (rank == 0) whole = [5, 6]
    call world%scatter(whole, mine, 0)
    call world%gather(2*mine, whole, 0)
    if (rank == 0) call expect(all(whole == [10, 12]), "the blocks back")
    call world%start(gridcast_gather, request, gridcast_buffer(mine), gridcast_buffer(whole))
    call request%wait()
    if (rank == 0) call expect(all(whole == [5, 6]), "a request's blocks")
    call world%start(gridcast_allgather, request, gridcast_buffer(mine), gridcast_buffer(whole))
    call request%wait(outcome)
    call expect(index(outcome%reason, "not allocated") > 0, "a refusal where it is needed")
  end subroutine

  ! Each call fails, since the other rank makes a barrier.
  subroutine failures()
    real(8), allocatable, target :: mine(:), total(:)
    type(gridcast_request) :: request
    integer :: length, form, caller
    do length = 4, 2**17 + 4, 2**17
      do caller = 0, 1
        do form = 1, 14
          mine = spread(1d0, 1, length)
          total = spread(merge(1d0, -1d0, length == 4), 1, 2*length)
          if (rank /= caller) then
            call world%barrier(outcome)
            cycle
          end if
          select case (form)
          case (1); call world%allreduce(mine, total(:length), gridcast_sum, outcome)
          case (2); call world%reduce(mine, total(:length), gridcast_sum, 0, outcome)
          case (3); call world%gather(mine, total, 0, outcome=outcome)
          case (4); call world%allgather(mine, total, outcome=outcome)
          case (5); call world%allgather(total(:length), total, outcome=outcome)
          case (6); call world%scatter(total, mine, 0, outcome=outcome)
          case (7); call world%reduce_scatter(total, mine, gridcast_sum, outcome=outcome)
          case (8); call world%halo(mine, total(:length), outcome)
          case (9); call world%allreduce(total(:length), total(3:length + 2), gridcast_sum, outcome)
          case (10); call world%allreduce_in_place(total, gridcast_sum, outcome)
          case (11); call world%reduce_in_place(total, gridcast_sum, 0, outcome)
          case (12); call world%allreduce(mine, total, gridcast_sum, outcome)  ! Refused.
          case default
            call world%start(gridcast_allgather, request, gridcast_buffer(mine), &
                             gridcast_buffer(total), zero_copy=form == 14)
            call request%wait(outcome)
          end select
          call expect(outcome%status == merge(gridcast_refused, gridcast_mismatch, form == 12), "a failure")
          call expect(all(mine == 1) .and. all(total == merge(1, -1, length == 4)), &
                      "both buffers as they were after "//outcome%message)
        end do
      end do
    end do
    call world%broadcast(mine(:rank + 1), 0, outcome)
    call expect(outcome%status == gridcast_mismatch .and. mine(1) == 1 - rank, "zeros off the root")
  end subroutine

  integer function peak_kilobytes()
    character(200) :: line
    integer :: unit
    open (newunit=unit, file="/proc/self/status", action="read")
    line = ""
    do while (line(:6) /= "VmHWM:")
      read (unit, "(a)") line
    end do
    close (unit)
    read (line(8:), *) peak_kilobytes
  end function

  subroutine sum_without_a_copy()
    real(8), allocatable :: mine(:), total(:)
    integer :: before
    allocate (mine(2**23), source=1d0)
    allocate (total(size(mine)), source=-1d0)
    before = peak_kilobytes()
    call world%allreduce(mine, total, gridcast_sum)
    call expect(peak_kilobytes() - before < 48*1024, "no copy of 64 MiB")
  end subroutine

  subroutine calls_without_a_copy()
    real(8), allocatable :: mine(:), total(:)
    integer :: before
    allocate (mine(2**23), total(2**23), source=rank + 1d0)
    before = peak_kilobytes()
    call world%broadcast(mine, 0)
    call broadcast_of_any_shape(total)
    call expect(all(mine == 1) .and. all(total == 2), "two broadcasts")
    call expect(peak_kilobytes() - before < 48*1024, "no copy of a broadcast")
    total = 0
    call world%allreduce(mine, total, gridcast_sum)
    call expect(peak_kilobytes() - before < 48*1024, "no copy of an output of zeros")
  end subroutine

  subroutine declined_copies()
    real(8), allocatable, target :: field(:)
    type(gridcast_request) :: request
    integer :: before, turn
    allocate (field(2**23))
    do turn = 1, 2
      field = rank + turn
      before = peak_kilobytes()
      call world%set_zero_copy(turn == 1)
      call world%start(gridcast_broadcast, request, gridcast_buffer(field), gridcast_buffer(field))
      call request%wait()
      call expect(all(field == turn), "a broadcast")
      call expect(peak_kilobytes() - before < 48*1024 .eqv. turn == 1, "a copy unless it is declined")
    end do
  end subroutine

  subroutine broadcast_of_any_shape(field)
    real(8) :: field(:)
    call world%broadcast(field, 1)
  end subroutine

  ! The library gets the same packed copy of either array's real parts.
  subroutine part_beside_a_request(is_held)
    logical, intent(in) :: is_held
    complex(8), target :: waves(3), sums(3), other(3)
    real(8) :: total(3)
    type(gridcast_request) :: request
    waves = (1, 1)
    sums = (5, 5)
    other = sums
    call world%start(gridcast_allreduce, request, gridcast_buffer(waves), gridcast_buffer(sums))
    if (is_held) then
      call world%allreduce(sums%re, total, gridcast_sum, outcome)
    else
      call world%allreduce(other%re, total, gridcast_sum, outcome)
    end if
    call request%wait()
    if (is_held) then
      if (outcome%ok()) print *, "the sum of the parts is", total(1)
      call expect(outcome%status == gridcast_refused, "a refusal")
    else
      call expect(outcome%ok() .and. all(total == 10), "the sum of the other array's parts")
    end if
  end subroutine

  subroutine started_by_a_wrapper()
    real(8), target :: field(1000)
    real(8), pointer :: pointed(:)  ! Not known to be contiguous.
    type(gridcast_request) :: request
    field = rank + 1
    pointed => field
    call start_sum(pointed, request)
    call request%wait()
    call expect(all(field == 3), "the sum in the caller's own array")
  end subroutine

  subroutine start_sum(field, request)
    real(8), target :: field(:)
    type(gridcast_request), intent(out) :: request
    call world%start(gridcast_allreduce, request, gridcast_buffer(field), gridcast_buffer(field))
  end subroutine

  subroutine started_on_a_copy()
    real(8), target :: field(2, 1000)
    type(gridcast_request) :: request
    field = rank + 1
    call start_sum_of_explicit_shape(field(1, :), request)
    print "(a)", "the routine has returned"
    flush (6)
    call request%wait(outcome)
    call expect(.not. outcome%ok() .or. all(field(1, :) == 3), "the sum in the caller's own array")
  end subroutine

  subroutine start_sum_of_explicit_shape(field, request)
    real(8), target :: field(1000)
    type(gridcast_request), intent(out) :: request
    call world%start(gridcast_allreduce, request, gridcast_buffer(field), gridcast_buffer(field))
  end subroutine

  subroutine kinds_in_request()
    integer, target :: cube(1, 1, 1, 1, 1, 1, 2)
    integer, allocatable, target :: none(:)
    integer, pointer, contiguous :: nothing(:) => null()
    type(gridcast_request) :: request
    allocate (none(0:-1))
    cube = rank + 1
    call world%start(gridcast_broadcast, request, gridcast_buffer(cube), gridcast_buffer(cube))
    call request%wait(outcome)
    call expect(outcome%ok() .and. all(cube == 1), "seven dimensions")
    call world%start(gridcast_broadcast, request, gridcast_buffer(none), gridcast_buffer(none))
    call request%wait(outcome)
    call expect(outcome%ok(), "an empty array")
    call world%start(gridcast_broadcast, request, gridcast_buffer(nothing), gridcast_buffer(nothing))
    call request%wait(outcome)
    call expect(index(outcome%reason, "null pointer") > 0, "a refusal of a null pointer")
  end subroutine

  subroutine reshaped()
    real(8), allocatable, save, target :: field(:, :)
    real(8), target :: flat(8), both(16)
    type(gridcast_request) :: request
    flat = rank + 1
    field = reshape(flat, [2, 4])
    call world%allgather(field, both, outcome=outcome)
    call expect(outcome%ok() .and. all(both(:8) == 1) .and. all(both(9:) == 2), "an allgather")
    call world%broadcast(field, 0, outcome)
    call expect(outcome%ok() .and. all(field == 1), "a broadcast")
    call world%start(gridcast_allreduce, request, gridcast_buffer(field), gridcast_buffer(flat))
    call request%wait(outcome)
    call expect(outcome%ok() .and. all(flat == 2), "a request")
    field(:, :) = rank
    call world%broadcast(field(1, :), 0, outcome)
    call expect(all(field(1, :) == merge(0, rank, outcome%ok())) .and. all(field(2, :) == rank), &
                "a row, or nothing")
  end subroutine

  subroutine derived_types()
    type, bind(c) :: point
      integer(c_int) :: x, y
    end type
    type :: cell
      real(8) :: depth
    end type
    type, extends(cell) :: wet_cell
      real(8) :: salt
    end type
    type(point), target :: corner, corners(2)
    class(cell), allocatable, target :: row(:)
    type(wet_cell), target :: both(4)
    type(gridcast_request) :: request
    integer(c_size_t) :: each
    corner = point(rank, 10 + rank)
    call world%gather(gridcast_bytes(c_loc(corner), c_sizeof(corner)), &
                      gridcast_bytes(c_loc(corners), c_sizeof(corners)), 1)
    if (rank == 1) call expect(all(corners%y == [10, 11]), "each rank's scalar")
    corners = [point(1, 2), point(3, 4)]
    call world%scatter(gridcast_bytes(c_loc(corners), c_sizeof(corners)), &
                       gridcast_bytes(c_loc(corner), c_sizeof(corner)), 0, [8, 8])
    call expect(corner%y == 2 + 2*rank, "a scalar for each rank, by counts of bytes")
    call world%start(gridcast_broadcast, request, gridcast_bytes(c_loc(corner), c_sizeof(corner)), &
                     gridcast_bytes(c_loc(corner), c_sizeof(corner)))
    call request%wait()
    call expect(corner%y == 2, "the root's corner")
    allocate (row(2), source=wet_cell(rank, rank))
    each = storage_size(both)/8
    select type (row)
    type is (wet_cell)
      call world%allgather(gridcast_bytes(c_loc(row), 2*each), gridcast_bytes(c_loc(both), 4*each))
    end select
    call expect(all(both%salt == [0, 0, 1, 1]), "all of a polymorphic array")
    call world%broadcast(gridcast_bytes(c_null_ptr, each), 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a null address")
    call world%broadcast(gridcast_bytes(c_loc(both), -each), 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a negative size")
  end subroutine

  subroutine any_rank()
    integer :: numbers(2, 2)
    numbers = rank
    call broadcast_of_any_rank(numbers(:, 1))
    call expect(all(numbers(:, 1) == 1) .and. all(numbers(:, 2) == rank), "one column")
  end subroutine

  subroutine broadcast_of_any_rank(numbers)
    integer :: numbers(..)
    call world%broadcast(numbers, 1)
  end subroutine

  subroutine blocks_of_any_rank()
    integer :: one, pair(2), pairs(2, 2)
    pair = [1, 2] + 10*rank
    call gather_and_scatter(pair, pairs)
    call expect(all([pairs] == [1, 2, 11, 12]), "both pairs")
    one = rank + 5
    call gather_and_scatter(one, pair)
    call expect(all(pair == [5, 6]), "both scalars")
  end subroutine

  subroutine gather_and_scatter(mine, blocks)
    integer :: mine(..), blocks(..)
    call world%gather(mine, blocks, 1)
    call world%scatter(blocks, mine, root=1, counts=[size(mine), size(mine)])
    call world%allgather(mine, blocks)
  end subroutine
end program
