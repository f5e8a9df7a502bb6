! usage: buffers CASE, on two ranks. Rank 0 starts with A's, and rank 1 with B's.
program buffers
  use gridcast
  implicit none
  type :: settings
    character(8) :: name, guard
    character(:), allocatable :: title, titles(:)
  end type
  type :: state
    real(8), allocatable :: heights(:)
  end type
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  character(40) :: which
  character :: letter
  integer :: rank

  call gridcast_join(world)
  rank = world%rank()
  letter = merge("A", "B", rank == 0)
  call get_command_argument(1, which)
  if (which == "strings") call strings()
  if (which == "unlimited") call unlimited()
  if (which == "assumed_size") call assumed_sizes()
  if (which == "empty") call empty_sections()
  if (which == "empty_parts") call empty_parts()
  if (which == "two_empty_parts") call two_empty_parts()
  if (which == "equal_output") call failed_sum(1, 1d0)
  if (which == "long_output") call failed_sum(2**17 + 1, -1d0)
  if (which == "no_copy") call sum_without_a_copy()
  if (which == "component") call component()
  if (which == "components_in_array") call components_in_array()
  if (which == "components_in_blocks") call components_in_blocks()
  if (which == "components_in_gather") call components_in_gather()
  if (which == "components_in_halo") call components_in_halo()
  if (which == "components_in_request") call components_in_request()
  if (which == "string_in_gather") call string_in_gather()
  if (which == "unrecorded_type_in_gather") call unrecorded_type_in_gather()
  if (which == "lookalikes") call lookalikes()
  if (which == "pointer_in_gather") call pointer_in_gather()
  if (which == "rare_parts") call rare_parts()
  if (which == "derived_part") call derived_part()
  if (which == "derived_scalar_in_request") call derived_scalar_in_request()
  if (which == "part_in_request") call part_in_request()
  if (which == "part_of_another_array") call part_beside_a_request(is_held=.false.)
  if (which == "part_of_an_open_output") call part_beside_a_request(is_held=.true.)
  if (which == "kinds_in_request") call kinds_in_request()
  if (which == "substring_in_request") call substring_in_request()
  if (which == "only_part_in_request") call only_part_in_request()
  if (which == "selected_in_gather") call selected_in_gather()
  if (which == "beside_a_pointer") call beside_a_pointer()
  if (which == "selected") call selected()
  if (which == "reshaped") call reshaped()
  if (which == "parameterized") call parameterized()
  if (which == "derived_arrays") call derived_arrays()
  if (which == "derived_blocks") call derived_blocks()
  if (which == "any_rank") call any_rank()
  if (which == "blocks_of_any_rank") call blocks_of_any_rank()
  if (which == "parts_of_elements") call parts_of_elements()
  if (which == "deferred_section") call deferred_section()
  print "(a)", "passed"

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "FAILED: expected "//what
  end subroutine

  subroutine strings()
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
  end subroutine

  subroutine unlimited()
    integer :: numbers(6)
    numbers = rank
    call broadcast_anything(numbers(1:6:2))
    call expect(all(numbers(2:6:2) == rank), "untouched gaps")
  end subroutine

  subroutine broadcast_anything(anything)
    class(*) :: anything(:)
    call world%broadcast(anything, 0, outcome)
  end subroutine

  subroutine assumed_sizes()
    real(8) :: numbers(8)
    numbers = 1
    call sum_assumed_sizes(numbers, numbers, numbers, numbers)
  end subroutine

  subroutine sum_assumed_sizes(a, b, c, d)
    real(8) :: a(*), b(0:*), c(-3:*), d(5:*)
    call world%allreduce(a, a, gridcast_sum, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a(*)")
    call world%allreduce(b, b, gridcast_sum, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of b(0:*)")
    call world%allreduce(c, c, gridcast_sum, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of c(-3:*)")
    call world%allreduce(d, d, gridcast_sum, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of d(5:*)")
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
    call world%allgather_any_rank(cells%depth, whole, [3, 0], outcome)
    call expect(outcome%ok() .and. all(whole == 2), "a block or none")
    call parts_on_the_root_alone()
    call world%allreduce(2*none, total, gridcast_sum, outcome)
    call expect(outcome%ok(), "a sum of an empty expression")
    call world%allgather(none, cells(:0)%depth, outcome=outcome)
    call expect(outcome%ok(), "no blocks")
    call share_assumed_size(whole)
  end subroutine

  subroutine parts_on_the_root_alone()
    type :: cell
      real(8) :: depth, salt
    end type
    type(cell), allocatable :: cells(:), global(:)
    allocate (cells(merge(3, 0, rank == 0)), global(merge(3, 0, rank == 0)), source=cell(0, 0))
    cells%depth = 7
    call world%gather_any_rank(cells%depth, global%depth, 0, [3, 0], outcome)
    call expect(outcome%ok() .and. all(global%depth == 7), "a gather into a part")
    call world%scatter_any_rank(global%depth, cells%salt, 0, [3, 0], outcome)
    call expect(outcome%ok() .and. all(cells%salt == 7), "a scatter from a part")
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

  subroutine failed_sum(length, earlier)
    integer, intent(in) :: length
    real(8), intent(in) :: earlier
    real(8), allocatable :: mine(:), total(:)
    allocate (mine(length), source=1d0)
    allocate (total(length), source=earlier)
    call world%allreduce(mine, total, merge(gridcast_max, gridcast_sum, rank == 0), outcome)
    call expect(all(total == 0), "a zeroed output")
  end subroutine

  subroutine share_assumed_size(a)
    real(8) :: a(0:*), none(0)
    call world%reduce_scatter([1d0, 1d0], a, gridcast_sum, [2, 0], outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a share in a(0:*)")
    call world%allgather_any_rank(none, a, [0, 1], outcome)
    call expect(outcome%status == gridcast_refused .and. size(outcome%culprits) == 2, &
                "a refusal of blocks in a(0:*)")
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

  subroutine component()
    type :: nested
      integer(1) :: flag = 1
      type(state) :: inner
    end type
    type(nested) :: sea
    call world%broadcast_scalar(sea, 0)
    allocate (sea%inner%heights(1000), source=1d0*rank)
    call world%broadcast_scalar(sea, 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
    call expect(all(sea%inner%heights == rank), "an untouched component")
  end subroutine

  subroutine components_in_array()
    type(state) :: seas(1), grid(2, 2), row(2)
    allocate (seas(1)%heights(1000), source=1d0*rank)
    call world%broadcast(seas, 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
    call expect(all(seas(1)%heights == rank), "an untouched component")
    if (rank == 1) allocate (grid(2, 2)%heights(0))
    call world%broadcast(grid, 1, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal for the last element")
    call world%scatter(grid, row, 1, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of blocks")
    call world%scatter(grid, row, 0)
  end subroutine

  subroutine components_in_gather()
    type(state) :: mine(1), seas(2)
    allocate (mine(1)%heights(1000), source=1d0*rank)
    call world%allgather(mine, seas, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
  end subroutine

  subroutine components_in_halo()
    type(state) :: to(4), from(4)
    allocate (to(gridcast_east)%heights(1000), source=1d0*rank)
    call world%halo(to, from, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
  end subroutine

  subroutine components_in_request()
    type(state), asynchronous :: seas(1)
    type(gridcast_request) :: request
    allocate (seas(1)%heights(1000), source=1d0*rank)
    call world%start(gridcast_broadcast, request, gridcast_buffer(seas), gridcast_buffer(seas))
    call request%wait(outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
  end subroutine

  subroutine string_in_gather()
    type(settings) :: mine(1), every(2)
    mine(1)%title = letter
    call world%allgather(mine, every, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
  end subroutine

  subroutine unrecorded_type_in_gather()
    type :: unrecorded
      real(8), allocatable :: heights(:)
      real(8) :: filler(40)
    end type
    type(unrecorded) :: mine(1), seas(2)
    allocate (mine(1)%heights(1000), source=1d0*rank)
    call world%allgather(mine, seas, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
  end subroutine

  ! Each holds a descriptor, but not one of an allocation that travels.
  subroutine lookalikes()
    type :: view
      real(8), pointer :: heights(:)
      integer(8) :: owner(20)
    end type
    type(view) :: mine(1), views(2)
    type(state) :: freed(1), seas(2)
    allocate (mine(1)%heights(10), freed(1)%heights(10))
    mine(1)%owner = rank
    call world%allgather(mine, views)
    call expect(all(views%owner(20) == [0, 1]), "elements with pointers")
    deallocate (mine(1)%heights, freed(1)%heights)
    call world%allgather(freed, seas)
    if (rank == 1) allocate (seas(1)%heights(10))
    call world%scatter_any_rank(seas, freed, 0)
  end subroutine

  subroutine pointer_in_gather()
    type :: view  ! As large as `state`.
      real(8), pointer :: heights(:)
    end type
    type(view) :: mine(1), views(2)
    real(8), target :: heights(10)
    mine(1)%heights => heights
    call world%allgather(mine, views, outcome=outcome)
    call expect(outcome%ok(), "a success")
  end subroutine

  subroutine rare_parts()
    type :: cell
      integer :: guard
      integer(1) :: flag
      logical(8) :: wet
      character(2, 4) :: name
      real(selected_real_kind(18)) :: depth
    end type
    type(cell) :: cells(3), many(1, 1, 1, 1, 1, 1, 1, 2)
    cells = cell(rank, rank, rank == 0, char(rank, 4), rank)
    many = cells(1)
    call world%broadcast(cells%flag, 0)
    call world%broadcast(cells%wet, 0)
    call world%broadcast(cells%name, 0)
    call world%scatter(spread(0*cells(1)%depth, 1, 6), cells%depth, 0)
    call expect(all(cells%flag == 0 .and. cells%name == char(0, 4) .and. cells%depth == 0), "parts")
    call expect(logical(all(cells%wet)) .and. all(cells%guard == rank), "the rest of each element")
    call world%broadcast(many%guard, 0)
    call expect(all(many%guard == 0 .and. many%flag == rank), "a part in eight dimensions")
  end subroutine

  subroutine derived_part()
    type :: point
      integer :: x, y
    end type
    type :: cell
      integer :: guard
      type(point) :: corner
    end type
    type(cell) :: cells(2)
    cells = cell(rank, point(rank, rank))
    call world%broadcast(cells(:1)%corner, 0, outcome)
    call expect(outcome%ok() .and. all(cells%corner%y == [0, rank]), "a corner")
  end subroutine

  subroutine derived_scalar_in_request()
    type :: point
      integer :: x
    end type
    type(point), asynchronous :: corner
    type(gridcast_request) :: request
    corner%x = rank + 1
    call world%start(gridcast_broadcast, request, gridcast_buffer(corner), gridcast_buffer(corner))
    call request%wait(outcome)
    call expect(outcome%ok() .and. corner%x == 1, "the root's corner")
  end subroutine

  ! The library gets the same packed copy of either array's real parts.
  subroutine part_beside_a_request(is_held)
    logical, intent(in) :: is_held
    complex(8), asynchronous :: waves(3), sums(3), other(3)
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

  subroutine part_in_request()
    type :: budget
      real(8) :: mass, heat, salt
    end type
    type(budget), allocatable, asynchronous :: layers(:)
    real(8), asynchronous :: total(3)
    type(gridcast_request) :: request
    allocate (layers(3), source=budget(100, 1, 7))
    call world%start(gridcast_allreduce, request, gridcast_buffer(layers%heat), gridcast_buffer(total))
    call request%wait(outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
    call expect(all(layers%mass == 100), "the array where it was")
    call world%allreduce(layers%heat, total, gridcast_sum)
    call expect(all(total == 2), "the sum of the heat")
  end subroutine

  subroutine started_broadcast(data)
    type(*), dimension(..), asynchronous :: data
    type(gridcast_request) :: request
    call world%start(gridcast_broadcast, request, gridcast_buffer(data), gridcast_buffer(data))
    call request%wait(outcome)
  end subroutine

  ! None of these is a packed copy, though they are numbered from 0 as one is.
  subroutine kinds_in_request()
    type :: point
      integer :: x
    end type
    integer, asynchronous, target :: fixed(0:2, 0:1)
    integer, allocatable, asynchronous :: allocated(:), none(:)
    integer, pointer, asynchronous :: pointed(:, :)
    class(point), allocatable, asynchronous :: points(:)
    character(4), asynchronous :: word
    type(gridcast_request) :: request
    allocate (allocated(0:2), none(0:-1), points(0:1))
    fixed = rank + 1
    call world%start(gridcast_broadcast, request, gridcast_buffer(fixed), gridcast_buffer(fixed))
    call request%wait(outcome)
    call expect(outcome%ok() .and. all(fixed == 1), "a fixed array")
    allocated = rank + 1
    call started_broadcast(allocated)
    call expect(outcome%ok() .and. all(allocated == 1), "an allocated one")
    fixed = rank + 2
    pointed => fixed
    call started_broadcast(pointed)
    call expect(outcome%ok() .and. all(fixed == 2), "a pointer's")
    call started_broadcast(none)
    call expect(outcome%ok(), "an empty one")
    points = [point(rank + 1), point(rank + 1)]
    call world%start(gridcast_broadcast, request, gridcast_buffer(points), gridcast_buffer(points))
    call request%wait(outcome)
    call expect(outcome%ok() .and. points(1)%x == 1, "a polymorphic one")
    word = repeat(letter, 4)
    call world%start(gridcast_broadcast, request, gridcast_buffer(word), gridcast_buffer(word))
    call request%wait(outcome)
    call expect(outcome%ok() .and. word == "AAAA", "a whole string")
  end subroutine

  subroutine substring_in_request()
    character(4), asynchronous :: word
    type(gridcast_request) :: request
    word = repeat(letter, 4)
    call world%start(gridcast_broadcast, request, gridcast_buffer(word(2:3)), gridcast_buffer(word(2:3)))
    call request%wait(outcome)
    if (word /= repeat(letter, 4) .and. word /= letter//"AA"//letter) error stop "the wrong bytes"
    call expect(outcome%ok(), "a substring")
  end subroutine

  subroutine only_part_in_request()
    type :: point
      integer :: x, y
    end type
    type(point), asynchronous :: corners(1)
    type(gridcast_request) :: request
    corners = point(0, rank + 1)
    call world%start(gridcast_broadcast, request, gridcast_buffer(corners%y), gridcast_buffer(corners%y))
    call request%wait(outcome)
    call expect(outcome%ok() .and. corners(1)%y == 1, "a part of one element")
  end subroutine

  subroutine selected()
    type :: cell
      real(8) :: depth
    end type
    type, extends(cell) :: wet_cell
      real(8) :: salt
    end type
    class(cell), allocatable :: row(:)
    allocate (row(4), source=wet_cell(rank, rank))
    select type (row)
    type is (wet_cell)
      call world%broadcast(row(::2), 0, outcome)
      call expect(outcome%status == gridcast_refused, "a refusal of a stride")
      call world%broadcast(row%cell, 0, outcome)
      call expect(outcome%status == gridcast_refused, "a refusal of a part")
      call world%broadcast(row(2:3), 0, outcome)
      call expect(outcome%ok() .and. all(row%depth == [rank, 0, 0, rank]), "a section")
      call expect(all(row%salt == row%depth), "all of its elements")
      call world%broadcast(row, 1, outcome)
      call expect(outcome%ok() .and. all(row%salt == [1, 0, 0, 1]), "the array")
    end select
    deallocate (row)
    allocate (wet_cell :: row(2*rank))
    select type (row)
    type is (wet_cell)
      call world%scatter([wet_cell(1, 2), wet_cell(3, 4)], row, 0, [0, 2], outcome)
      call expect(outcome%ok() .and. sum(row%salt) == 6*rank, "a scatter with an empty share")
    end select
  end subroutine

  subroutine selected_in_gather()
    type :: cell
      real(8) :: depth
    end type
    type, extends(cell) :: wet_cell
      real(8) :: salt
    end type
    class(cell), allocatable :: row(:)
    type(wet_cell) :: both(4)
    allocate (row(2), source=wet_cell(rank, rank))
    select type (row)
    type is (wet_cell)
      call world%allgather(row, both, outcome=outcome)
      call expect(outcome%ok() .and. all(both%salt == [0, 0, 1, 1]), "an allgather")
    end select
  end subroutine

  subroutine beside_a_pointer()
    type :: budget
      real(8) :: mass, heat
    end type
    type :: model
      real(8) :: u(2)
      real(8), pointer :: view(:)
    end type
    type(budget), target :: layers(3)
    type(model), asynchronous :: run
    type(gridcast_request) :: request
    run%u = rank + 1
    run%view => layers%heat
    call world%start(gridcast_broadcast, request, gridcast_buffer(run%u), gridcast_buffer(run%u))
    call request%wait(outcome)
    if (outcome%ok() .and. any(run%u /= 1)) error stop "the wrong bytes"
    call expect(outcome%ok(), "a whole array")
  end subroutine

  subroutine reshaped()
    real(8), allocatable, save, asynchronous :: field(:, :)
    real(8) :: flat(8), both(16)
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
  end subroutine

  subroutine parameterized()
    type :: column(levels)
      integer, len :: levels
      real(8) :: heat(levels)
    end type
    type(column(4)) :: one
    one%heat = rank
    call world%broadcast(one, 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
  end subroutine

  subroutine derived_blocks()
    type :: point
      integer :: x, y
    end type
    type :: named
      character(:), allocatable :: name
    end type
    type(point) :: corner, corners(2)
    type(named) :: sea(1), seas(2)
    corner = point(rank, 10 + rank)
    call world%gather(corner, corners, 1)
    call expect(rank == 0 .or. all(corners%y == [10, 11]), "each rank's scalar")
    corners = [point(1, 2), point(3, 4)]
    call world%scatter(corners, corner, 0)
    call expect(corner%y == 2 + 2*rank, "a scalar for each rank")
    if (rank == 0) seas(2)%name = "Baltic"
    call world%scatter(seas, sea, 0, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of an allocated string")
  end subroutine

  subroutine derived_arrays()
    type :: point
      integer :: x, y
    end type
    type :: cell
      character(2) :: name
      type(point) :: corner
    end type
    type(cell), target :: cells(4)
    type(point), pointer :: corners(:)
    type(state) :: nothing, nothings(2)
    cells = cell(letter, point(rank, rank))
    call world%broadcast(cells(:1)%corner, 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a part")
    corners => cells%corner
    call world%broadcast(corners, 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a pointer to parts")
    call world%broadcast(cells(::2), 0, outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a stride")
    call expect(all(cells%name == letter) .and. all(cells%corner%y == rank), "untouched cells")
    call world%broadcast(cells(:0)%corner, 0)
    call world%broadcast_any_rank(cells(2:3)%corner, 0)
    call expect(all(cells(2:3)%corner%y == 0) .and. all(cells%name == letter), "two corners")
    cells%corner%y = rank
    call world%broadcast(cells(2:3), root=0)
    call expect(rank == 0 .or. all(cells%corner%y == [1, 0, 0, 1]), "a section")
    call world%scatter(["wx", "yz"], cells(4:)%name, 1)
    call expect(cells(4)%name == merge("wx", "yz", rank == 0), "a name")
    call world%allgather([nothing], nothings)  ! As class(*), this would crash its caller.
  end subroutine

  subroutine any_rank()
    integer :: numbers(2, 2)
    numbers = rank
    call broadcast_of_any_rank(numbers(:, 1))
    call broadcast_of_any_type(numbers(:, 2))
    call expect(all(numbers == 1), "both columns")
    call world%broadcast(numbers, [0], outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of an array for a root")
  end subroutine

  subroutine broadcast_of_any_rank(numbers)
    integer :: numbers(..)
    call world%broadcast(numbers, 1)
  end subroutine

  subroutine broadcast_of_any_type(anything)
    type(*) :: anything(:)
    call world%broadcast(anything, 1, outcome)
  end subroutine

  subroutine blocks_of_any_rank()
    integer :: one, pair(2), pairs(2, 2)
    pair = [1, 2] + 10*rank
    call gather_and_scatter(pair, pairs)
    call expect(rank == 0 .or. all([pairs] == [1, 2, 11, 12]), "both pairs")
    one = rank + 5
    call gather_and_scatter(one, pair)
    call expect(rank == 0 .or. all(pair == [5, 6]), "both scalars")
    call scatter_of_any_type([7, 8, 9, 10], pair)
    call expect(all(pair == [7, 8] + 2*rank), "a block of any type")
    call world%gather(one, pair, 1.0, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal of a real for a root")
  end subroutine

  subroutine gather_and_scatter(mine, blocks)
    integer :: mine(..), blocks(..)
    call world%gather(mine, blocks, 1)
    call world%scatter(blocks, mine, root=1, counts=[size(mine), size(mine)])
  end subroutine

  subroutine scatter_of_any_type(blocks, mine)
    type(*) :: blocks(:), mine(:)
    call world%scatter(blocks, mine, 0)
  end subroutine

  subroutine components_in_blocks()
    type(state) :: seas(2), mine
    allocate (seas(2)%heights(1000), source=1d0)
    call world%scatter(seas, mine, 0, outcome=outcome)
    call expect(outcome%status == gridcast_refused, "a refusal")
    call expect(all(seas(2)%heights == 1), "an untouched component")
    if (rank == 0) deallocate (seas(2)%heights)
    call world%scatter(seas, mine, 0)
  end subroutine

  subroutine parts_of_elements()
    type :: cell
      real(8) :: salt, depth
    end type
    type(cell) :: cells(2)
    cells = cell(rank, rank)
    call world%broadcast(cells%depth, 0)
    call expect(all(cells%depth == 0) .and. all(cells%salt == rank), "only the depths")
  end subroutine

  subroutine deferred_section()
    type(settings) :: run
    character(2) :: all_four(4)
    allocate (character(2) :: run%titles(4))
    run%titles(:) = letter
    call world%broadcast(run%titles(2:3), 0, outcome)
    all_four = run%titles
    call expect(rank == 0 .or. .not. outcome%ok() .or. all(all_four == ["B", "A", "A", "B"]), &
                "the second and the third")
  end subroutine
end program
