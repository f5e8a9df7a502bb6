! Gridcast for Fortran, over the C API. docs/api.md is the guide.
!
!   call gridcast_join(world)
!   call world%allreduce(mine, total, gridcast_sum, outcome)
!   if (.not. outcome%ok()) print *, outcome%message
!   call world%free()
!
! A buffer is a scalar, or a contiguous array of any type and rank. Ranks count from 0. A call that
! fails without an `outcome` argument stops the program with the message.
!
! Strings. To a type(*) argument, gfortran gives name(6:7) with the length of all of `name`, and an
! allocatable component with none. To a class(*) one it gives those rightly. So the collectives that
! may move a single string are generic: scalars are class(*), and each rank of array has its forms
! (of_rank.inc.in, of_type.inc.in). The forms for any rank at all refuse a single string.
!
! Arrays. Only class(*) says whether a type has allocatable components, so broadcast and scatter have
! such forms. Other calls can only search (allocation_search.c). Two things follow.
! - cells%depth comes to class(*) at the address of `cells`. So the intrinsic types have their own
!   forms, which come first. The standard forbids that overlap. gfortran lets it pass if `comm` is
!   optional, and is in another place in each list (overlapping_forms.f90). Callers never see that.
!   A pointer to such a part may still have the type of `cells`, so each type's body knows its own.
! - Other parts of elements must be refused, and only the caller's own descriptor gives them away. A
!   procedure that has a class(*) array can only pass on a new one. So the forms are external, and
!   their bodies take the same argument as a plain descriptor.
!
! Precedence. gfortran takes the first form that fits, and reverses a type's list each time that it
! reads it from a .mod file, the program's own included. But it always tries a type's forms before
! its parent's. So no two forms of one type may overlap, and the wider one belongs to an ancestor.
module gridcast
  use gridcast_buffers
  use gridcast_c
  use gridcast_outcomes
  implicit none
  private
  public :: gridcast_join, gridcast_outcome, gridcast_grid, gridcast_place, gridcast_buffer
  public :: gridcast_ok, gridcast_membership_changed, gridcast_root_gone, gridcast_mismatch, &
    gridcast_deadline_missed, gridcast_evicted, gridcast_isolated, gridcast_pending, &
    gridcast_invalid_argument, gridcast_join_failed, gridcast_system_error, gridcast_refused
  public :: gridcast_broadcast, gridcast_scatter, gridcast_gather, gridcast_allgather, &
    gridcast_reduce, gridcast_allreduce, gridcast_reduce_scatter, gridcast_barrier, &
    gridcast_halo, gridcast_split
  public :: gridcast_abort, gridcast_sum, gridcast_prod, gridcast_min, gridcast_max

  ! The last index of a halo's buffers.
  integer, parameter, public :: gridcast_east = 1, gridcast_south = 2, gridcast_west = 3, &
    gridcast_north = 4

  ! Only wait() or test() closes a request. Until then its buffers must exist, and should have the
  ! `asynchronous` attribute. An open one that goes out of scope, or is started again, stops the
  ! program. So does a copy of it, once the other has been closed (tickets.c).
  type, public :: gridcast_request
    type(c_ptr), private :: handle = c_null_ptr
    type(c_ticket), private :: ticket
  contains
    procedure :: wait, test
    final :: require_closed
  end type

  ! These two are only there to put the forms in order. See "Precedence" above.
  type :: with_last_forms
  contains
    include "last_bindings.inc"
  end type

  type, extends(with_last_forms) :: with_class_forms
  contains
    include "class_bindings.inc"
  end type

  type, public, extends(with_class_forms) :: gridcast_comm
    type(c_ptr) :: handle = c_null_ptr  ! The C API's gridcast_comm*.
    type(c_ticket), private :: ticket
  contains
    procedure :: is_open, rank => rank_of, size => size_of, members, grid, locate, free
    procedure :: barrier, reduce, allreduce, reduce_scatter, halo, start, broadcast_scalar
    procedure :: broadcast_any_rank, scatter_any_rank, gather_any_rank, allgather_any_rank
    procedure, private :: scatter_scalar, gather_scalar, allgather_scalar
    generic :: broadcast => broadcast_scalar
    generic :: scatter => scatter_scalar
    generic :: gather => gather_scalar
    generic :: allgather => allgather_scalar
    include "first_bindings.inc"
    procedure :: move  ! Only for those forms.
    procedure :: split, split_rows, split_columns, duplicate
    procedure :: set_deadline, rejoin, rejoined, reopen, next_sequence, successes
  end type

  interface
    include "interfaces_of_forms.inc"
  end interface

contains

  subroutine gridcast_join(world, outcome)
    type(gridcast_comm), intent(out) :: world
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_join(c_null_ptr, world%handle), outcome)
    world%ticket = ticket_for(world%handle)
  end subroutine

  ! The rank leaves the job if the program ends well, or soon after its last communicator is freed.
  subroutine free(comm)
    class(gridcast_comm), intent(inout) :: comm
    call c_free(held(comm))
    call void_ticket(comm%ticket, comm%handle)
    comm%handle = c_null_ptr
  end subroutine

  ! Freeing a communicator closes all copies of it.
  type(c_ptr) function held(comm)
    class(gridcast_comm), intent(in) :: comm
    held = comm%handle
    if (is_stale(comm%ticket, comm%handle)) held = c_null_ptr
  end function

  logical function is_open(comm)
    class(gridcast_comm), intent(in) :: comm
    is_open = c_associated(held(comm))
  end function

  type(c_ptr) function opened(comm)
    class(gridcast_comm), intent(in) :: comm
    if (.not. comm%is_open()) error stop "gridcast: the communicator is not open"
    opened = comm%handle
  end function

  integer function rank_of(comm)
    class(gridcast_comm), intent(in) :: comm
    rank_of = c_rank(opened(comm))
  end function

  integer function size_of(comm)
    class(gridcast_comm), intent(in) :: comm
    size_of = c_size(opened(comm))
  end function

  type(gridcast_grid) function grid(comm)
    class(gridcast_comm), intent(in) :: comm
    grid = c_grid(opened(comm))
  end function

  logical function rejoined(comm)
    class(gridcast_comm), intent(in) :: comm
    rejoined = c_rejoined(opened(comm)) /= 0
  end function

  integer(c_int64_t) function next_sequence(comm)
    class(gridcast_comm), intent(in) :: comm
    next_sequence = c_next_sequence(opened(comm))
  end function

  integer(c_int64_t) function successes(comm)
    class(gridcast_comm), intent(in) :: comm
    successes = c_successes(opened(comm))
  end function

  function members(comm)
    class(gridcast_comm), intent(in) :: comm
    integer, allocatable :: members(:), room(:)
    integer :: count
    allocate (room(comm%size()))
    count = c_members(held(comm), room)
    members = room(:count)
  end function

  type(gridcast_place) function locate(comm, rank)
    class(gridcast_comm), intent(in) :: comm
    integer, intent(in) :: rank
    call report(c_locate(held(comm), rank, locate))
  end function

  subroutine barrier(comm, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue(comm, c_call(gridcast_barrier), outcome)
  end subroutine

  subroutine broadcast_scalar(comm, data, root, outcome)
    class(gridcast_comm), intent(in) :: comm
    class(*), target, intent(inout) :: data
    integer, intent(in) :: root
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_buffer) :: whole
    whole = scalar(data)
    call issue(comm, c_call(gridcast_broadcast, root=root), outcome, whole, whole)
  end subroutine

  subroutine scatter_scalar(comm, blocks, mine, root, counts, outcome)
    class(gridcast_comm), intent(in), optional :: comm
    type(*), dimension(..), target, intent(in) :: blocks
    class(*), target, intent(inout) :: mine
    integer, intent(in) :: root
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call move(comm, gridcast_scatter, described(blocks), scalar(mine), root, counts, outcome)
  end subroutine

  subroutine gather_scalar(comm, mine, blocks, root, counts, outcome)
    class(gridcast_comm), intent(in), optional :: comm
    class(*), target, intent(in) :: mine
    type(*), dimension(..), target, intent(inout) :: blocks
    integer, intent(in) :: root
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call move(comm, gridcast_gather, scalar(mine), described(blocks), root, counts, outcome)
  end subroutine

  subroutine allgather_scalar(comm, mine, blocks, counts, outcome)
    class(gridcast_comm), intent(in) :: comm
    class(*), target, intent(in) :: mine
    type(*), dimension(..), target, intent(inout) :: blocks
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue(comm, c_call(gridcast_allgather), outcome, &
      scalar(mine), described(blocks), counts)
  end subroutine

  include "forms_of_ranks.inc"

  ! For what no other form takes. The rank of `root` too is only there to let the forms overlap.
  subroutine broadcast_the_rest(data, comm, root, outcome)
    class(with_last_forms), intent(in), optional :: comm
    type(*), dimension(..), target, intent(inout) :: data
    integer, intent(in) :: root(..)
    type(gridcast_outcome), intent(out), optional :: outcome
    select rank (root)
    rank (0)
      call broadcast_any_rank(as_comm(comm), data, root, outcome)
    rank default
      call issue(as_comm(comm), c_call(gridcast_broadcast, root=-1), outcome)
    end select
  end subroutine

  ! Likewise. Here it is the type of `root` that lets the forms overlap.
  subroutine scatter_the_rest(blocks, mine, root, comm, counts, outcome)
    class(with_last_forms), intent(in), optional :: comm
    type(*), dimension(..), target, intent(in) :: blocks
    type(*), dimension(..), target, intent(inout) :: mine
    class(*), intent(in) :: root
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call scatter_any_rank(as_comm(comm), blocks, mine, as_rank(root), counts, outcome)
  end subroutine

  subroutine gather_the_rest(mine, blocks, root, comm, counts, outcome)
    class(with_last_forms), intent(in), optional :: comm
    type(*), dimension(..), target, intent(in) :: mine
    type(*), dimension(..), target, intent(inout) :: blocks
    class(*), intent(in) :: root
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call gather_any_rank(as_comm(comm), mine, blocks, as_rank(root), counts, outcome)
  end subroutine

  type(gridcast_comm) function as_comm(comm)
    class(with_last_forms), intent(in) :: comm
    select type (comm)
    class is (gridcast_comm)
      as_comm%handle = held(comm)
    end select
  end function

  ! Anything but a default integer is no rank, and is refused as such.
  integer function as_rank(root)
    class(*), intent(in) :: root
    as_rank = -1
    select type (root)
    type is (integer)
      as_rank = root
    end select
  end function

  subroutine broadcast_any_rank(comm, data, root, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(inout) :: data
    integer, intent(in) :: root
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_buffer) :: whole
    whole = described(data)
    call issue(comm, c_call(gridcast_broadcast, root=root), outcome, whole, whole)
  end subroutine

  subroutine scatter_any_rank(comm, blocks, mine, root, counts, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(in) :: blocks
    type(*), dimension(..), target, intent(inout) :: mine
    integer, intent(in) :: root
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call move(comm, gridcast_scatter, described(blocks), described(mine), root, counts, outcome)
  end subroutine

  subroutine gather_any_rank(comm, mine, blocks, root, counts, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(in) :: mine
    type(*), dimension(..), target, intent(inout) :: blocks
    integer, intent(in) :: root
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call move(comm, gridcast_gather, described(mine), described(blocks), root, counts, outcome)
  end subroutine

  subroutine allgather_any_rank(comm, mine, blocks, counts, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(in) :: mine
    type(*), dimension(..), target, intent(inout) :: blocks
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue(comm, c_call(gridcast_allgather), outcome, &
      described(mine), described(blocks), counts)
  end subroutine

  ! A broadcast, scatter, gather or allgather.
  subroutine move(comm, collective, input, output, root, counts, outcome)
    class(gridcast_comm), intent(in) :: comm
    integer, intent(in) :: collective, root
    type(c_buffer), target, intent(in) :: input, output
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_buffer) :: from, to
    from = input
    to = output
    if (collective == gridcast_scatter) from = of_root(comm, root, input, output)
    if (collective == gridcast_gather) to = of_root(comm, root, output, input)
    call issue(comm, c_call(collective, root=root), outcome, from, to, counts)
  end subroutine

  ! Off the root, a flaw or an allocation in a buffer that only the root uses does no harm.
  type(c_buffer) function of_root(comm, root, buffer, mine)
    class(gridcast_comm), intent(in) :: comm
    integer, intent(in) :: root
    type(c_buffer), intent(in) :: buffer, mine
    of_root = buffer
    if (.not. comm%is_open()) return
    if (comm%rank() == root) return
    if (buffer%flaw /= flawless .or. c_associated(mine%dynamic_type)) of_root = emptied(mine)
  end function

  subroutine reduce(comm, mine, total, op, root, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(in) :: mine
    type(*), dimension(..), target, intent(inout) :: total
    integer, intent(in) :: op, root
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue(comm, c_call(gridcast_reduce, op=op, root=root), outcome, &
      described(mine), of_root(comm, root, described(total), described(mine)))
  end subroutine

  subroutine allreduce(comm, mine, total, op, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(in) :: mine
    type(*), dimension(..), target, intent(inout) :: total
    integer, intent(in) :: op
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue(comm, c_call(gridcast_allreduce, op=op), outcome, &
      described(mine), described(total))
  end subroutine

  subroutine reduce_scatter(comm, blocks, mine, op, counts, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(in) :: blocks
    type(*), dimension(..), target, intent(inout) :: mine
    integer, intent(in) :: op
    integer, intent(in), optional :: counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue(comm, c_call(gridcast_reduce_scatter, op=op), outcome, &
      described(blocks), described(mine), counts)
  end subroutine

  subroutine halo(comm, to_sides, from_sides, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(*), dimension(..), target, intent(in) :: to_sides
    type(*), dimension(..), target, intent(inout) :: from_sides
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue(comm, c_call(gridcast_halo), outcome, &
      described(to_sides), described(from_sides))
  end subroutine

  ! Starts any collective. Its buffers are gridcast_buffer(variable), and are the library's until
  ! the request has given an outcome. One that this rank lacks is left out. With `zero_copy` the
  ! request uses them where they lie, so they must not be local to a routine that might return first.
  ! It is off for that risk. Turn it on for long calls, or where memory is short: in C++ a sum of 16
  ! MiB over loopback TCP took 20.4 ms against 26.8. See journal/decisions/endings.md.
  subroutine start(comm, collective, request, input, output, op, root, counts, outcome, zero_copy)
    class(gridcast_comm), intent(in) :: comm
    integer, intent(in) :: collective
    type(gridcast_request), intent(out) :: request
    type(c_buffer), target, intent(in), optional :: input, output
    integer, intent(in), optional :: op, root, counts(:)
    type(gridcast_outcome), intent(out), optional :: outcome
    logical, intent(in), optional :: zero_copy
    type(c_call) :: what
    what = c_call(collective)
    if (present(op)) what%op = op
    if (present(root)) what%root = root
    if (present(input) .eqv. present(output)) then
      call issue(comm, what, outcome, input, output, counts, request, zero_copy)
    else if (present(input)) then
      call issue(comm, what, outcome, input, emptied(input), counts, request, zero_copy)
    else
      call issue(comm, what, outcome, emptied(output), output, counts, request, zero_copy)
    end if
  end subroutine

  ! With `request`, the collective only starts.
  subroutine issue(comm, what, outcome, input, output, counts, request, zero_copy)
    class(gridcast_comm), intent(in) :: comm
    type(c_call), value :: what
    type(gridcast_outcome), intent(out), optional :: outcome
    type(gridcast_request), intent(out), optional :: request
    type(c_buffer), target, intent(in), optional :: input, output
    integer, intent(in), optional :: counts(:)
    logical, intent(in), optional :: zero_copy
    integer(c_size_t), allocatable, target :: wide_counts(:)
    character(:), allocatable :: flaw
    logical :: copies
    type(c_buffer) :: from, to
    copies = .true.
    if (present(zero_copy)) copies = .not. zero_copy
    if (present(input)) then
      from = input
      to = output
      if (may_be_empty(input) .and. holds_nothing(comm, what, .true., output, counts)) from%flaw = flawless
      if (may_be_empty(output) .and. holds_nothing(comm, what, .false., input, counts)) to%flaw = flawless
      call attach(what, from, to, sends(comm, what), flaw)
    end if
    if (present(counts)) then
      wide_counts = counts
      if (size(counts) /= comm%size() .or. any(counts < 0)) then
        flaw = "counts needs one number for each rank, and none negative"
      else
        what%counts = c_loc(wide_counts)
      end if
    end if
    if (allocated(flaw) .and. present(request)) then
      call report(c_issue(held(comm), what, 0, flaw//c_null_char, request%handle), outcome)
    else if (allocated(flaw)) then
      call report(c_issue(held(comm), what, 0, flaw//c_null_char), outcome)
    else if (present(request)) then
      call report(c_issue(held(comm), what, merge(0, 1, copies), request=request%handle), outcome)
    else
      call report(c_issue(held(comm), what, 0), outcome)
    end if
    if (present(request)) request%ticket = ticket_for(request%handle)
  end subroutine

  ! gfortran's copy of an empty part or expression has the very descriptor of a(0:*).
  logical function may_be_empty(buffer)
    type(c_buffer), intent(in) :: buffer
    may_be_empty = buffer%flaw == assumed_size .and. buffer%bytes == 0
  end function

  ! Whether the call's other arguments show that none of its input, or of its output, is used.
  logical function holds_nothing(comm, what, is_input, other, counts)
    class(gridcast_comm), intent(in) :: comm
    type(c_call), intent(in) :: what
    logical, intent(in) :: is_input
    type(c_buffer), intent(in) :: other
    integer, intent(in), optional :: counts(:)
    logical :: gathers, scatters
    gathers = any(what%collective == [gridcast_gather, gridcast_allgather])
    scatters = any(what%collective == [gridcast_scatter, gridcast_reduce_scatter])
    ! In a broadcast no rank uses both buffers, so the other says nothing.
    holds_nothing = other%flaw == flawless .and. other%bytes == 0 .and. &
      what%collective /= gridcast_broadcast
    if (.not. (present(counts) .and. (gathers .or. scatters))) return
    holds_nothing = all(counts == 0)
    if (size(counts) /= comm%size()) return
    if (gathers .eqv. is_input) holds_nothing = counts(comm%rank() + 1) == 0
    if ((gathers .neqv. is_input) .and. comm%rank() /= what%root) &
      holds_nothing = holds_nothing .or. any(what%collective == [gridcast_gather, gridcast_scatter])
  end function

  logical function sends(comm, what)
    class(gridcast_comm), intent(in) :: comm
    type(c_call), intent(in) :: what
    sends = all(what%collective /= [gridcast_broadcast, gridcast_scatter])
    if (.not. sends .and. comm%is_open()) sends = comm%rank() == what%root
  end function

  logical function has_allocations(input, output, is_sent)
    type(c_buffer), intent(in) :: input, output
    logical, intent(in) :: is_sent
    has_allocations = holds_allocations(input, output)
    if (.not. has_allocations) has_allocations = holds_allocations(output, input)
    if (has_allocations .or. .not. is_sent) return
    has_allocations = seems_to_hold_allocations(input, output)
  end function

  ! Of two buffers that differ in type, whether one may be described with memory that is not its own,
  ! which the refusal must neither zero nor read. state%waves%re comes as all of `waves`. As `mine`
  ! of a gather, a pointer to cells%depth comes as whole cells, which end beyond the array.
  logical function may_be_only_a_part(what, input, output)
    type(c_call), intent(in) :: what
    type(c_buffer), intent(in) :: input, output
    may_be_only_a_part = any(input%type == [f32, f64] .and. output%type == [c64, c128])
    ! Kinds 10 and 16 come as raw bytes, 16 to a part.
    if (all([input%type, output%type] == raw_bytes) .and. input%element_size == 16) &
      may_be_only_a_part = output%element_size == 32
    if (may_be_only_a_part) return
    if (all(what%collective /= [gridcast_gather, gridcast_allgather])) return
    if (all(input%type /= [raw_bytes, c64, c128])) return
    may_be_only_a_part = input%element_size > output%element_size
  end function

  subroutine attach(what, input, output, is_sent, flaw)
    type(c_call), intent(inout) :: what
    type(c_buffer), intent(in) :: input, output
    logical, intent(in) :: is_sent
    character(:), allocatable, intent(inout) :: flaw
    if (any([input%flaw, output%flaw] == maybe_substring)) then
      flaw = "a single string's length is not known here: pass an array of one, or use start"
    else if (any([input%flaw, output%flaw] == part_of_each)) then
      flaw = "a part of each element, such as cells%corner, is not contiguous: copy it into an "// &
        "array of its own, or call broadcast_any_rank or scatter_any_rank"
    else if (input%type /= output%type .or. input%element_size /= output%element_size) then
      flaw = "the input and the output differ in type or kind"
      if (may_be_only_a_part(what, input, output)) return
    else if (any([input%flaw, output%flaw] == assumed_size)) then
      flaw = "an assumed-size array has no length: pass a section, such as a(1:n). An empty "// &
        "section such as a(5:3) looks like one: pass a(5:4)"
    else if (any([input%flaw, output%flaw] == strided)) then
      flaw = "a buffer is not contiguous: copy the section into an array of its own"
    else if (any([input%flaw, output%flaw] == maybe_polymorphic)) then
      flaw = "a buffer may be polymorphic, and longer than it seems: use select type, or an "// &
        "array of a fixed type"
    else if (has_allocations(input, output, is_sent)) then
      flaw = "a buffer has an allocated component, whose address would mean nothing to another "// &
        "process: send the components one by one"
      return
    end if
    ! A refusal zeroes the output, so it must not be given memory that is not one piece.
    if (any([input%flaw, output%flaw] /= flawless)) return
    what%type = input%type
    what%element_size = input%element_size
    what%input = input%start
    what%input_bytes = input%bytes
    what%output = output%start
    what%output_bytes = output%bytes
  end subroutine

  impure elemental subroutine require_closed(request)
    type(gridcast_request), intent(inout) :: request
    if (c_associated(request%handle)) call die_of_open_request()
  end subroutine

  subroutine wait(request, outcome)
    class(gridcast_request), intent(inout) :: request
    type(gridcast_outcome), intent(out), optional :: outcome
    call collect(request, c_wait, outcome)
  end subroutine

  ! The status is gridcast_pending while the collective runs.
  subroutine test(request, outcome)
    class(gridcast_request), intent(inout) :: request
    type(gridcast_outcome), intent(out) :: outcome
    call collect(request, c_test, outcome)
  end subroutine

  subroutine collect(request, poll, outcome)
    class(gridcast_request), intent(inout) :: request
    procedure(of_request) :: poll
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_ptr) :: handle
    integer(c_int) :: status
    handle = request%handle
    if (is_stale(request%ticket, handle)) then
      call stop_with("this request is a copy of one that has already given its outcome")
    end if
    status = poll(request%handle)
    if (.not. c_associated(request%handle)) call void_ticket(request%ticket, handle)
    call report(status, outcome)
  end subroutine

  subroutine split(comm, name, colour, key, part, outcome)
    class(gridcast_comm), intent(in) :: comm
    character(*), intent(in) :: name
    integer, intent(in) :: colour, key
    type(gridcast_comm), intent(out) :: part
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_split(held(comm), trim(name)//c_null_char, colour, key, part%handle), outcome)
    part%ticket = ticket_for(part%handle)
  end subroutine

  subroutine split_rows(comm, name, part, outcome)
    class(gridcast_comm), intent(in) :: comm
    character(*), intent(in) :: name
    type(gridcast_comm), intent(out) :: part
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_split_rows(held(comm), trim(name)//c_null_char, part%handle), outcome)
    part%ticket = ticket_for(part%handle)
  end subroutine

  subroutine split_columns(comm, name, part, outcome)
    class(gridcast_comm), intent(in) :: comm
    character(*), intent(in) :: name
    type(gridcast_comm), intent(out) :: part
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_split_columns(held(comm), trim(name)//c_null_char, part%handle), outcome)
    part%ticket = ticket_for(part%handle)
  end subroutine

  subroutine duplicate(comm, name, part, outcome)
    class(gridcast_comm), intent(in) :: comm
    character(*), intent(in) :: name
    type(gridcast_comm), intent(out) :: part
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_duplicate(held(comm), trim(name)//c_null_char, part%handle), outcome)
    part%ticket = ticket_for(part%handle)
  end subroutine

  subroutine reopen(comm, name, part, outcome)
    class(gridcast_comm), intent(in) :: comm
    character(*), intent(in) :: name
    type(gridcast_comm), intent(out) :: part
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_reopen(held(comm), trim(name)//c_null_char, part%handle), outcome)
    part%ticket = ticket_for(part%handle)
  end subroutine

  subroutine set_deadline(comm, seconds)
    class(gridcast_comm), intent(in) :: comm
    real(c_double), intent(in) :: seconds
    call report(c_set_deadline(held(comm), seconds))
  end subroutine

  subroutine rejoin(comm, world, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_comm), intent(out) :: world
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_rejoin(held(comm), world%handle), outcome)
    world%ticket = ticket_for(world%handle)
  end subroutine
end module
