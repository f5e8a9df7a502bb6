! Gridcast for Fortran, over the C API. docs/api.md is the guide.
!
!   call gridcast_join(world)
!   call world%allreduce(mine, total, gridcast_sum, outcome)
!   if (.not. outcome%ok()) print *, outcome%message
!   call world%free()
!
! A buffer is a scalar or a contiguous array of an intrinsic type, or gridcast_bytes(). Ranks count
! from 0. A call that fails without an `outcome` argument stops the program with the message.
!
! The blocking collectives are in collectives.inc.in. journal/decisions/typed-fortran.md says why
! each type has its own.
module gridcast
  use, intrinsic :: iso_fortran_env, only: output_unit
  use gridcast_allocations
  use gridcast_bodies
  use gridcast_buffers
  use gridcast_c
  use gridcast_calls
  use gridcast_messages
  use gridcast_outcomes
  use gridcast_patterns
  use gridcast_states
  use gridcast_stored_checkpoints
  implicit none
  private
  public :: gridcast_join, gridcast_outcome, gridcast_grid, gridcast_place, gridcast_buffer, &
    gridcast_bytes, gridcast_pattern, gridcast_stored
  public :: gridcast_ok, gridcast_membership_changed, gridcast_root_gone, gridcast_mismatch, &
    gridcast_deadline_missed, gridcast_evicted, gridcast_isolated, gridcast_pending, &
    gridcast_invalid_argument, gridcast_join_failed, gridcast_system_error, gridcast_refused
  public :: gridcast_broadcast, gridcast_scatter, gridcast_gather, gridcast_allgather, &
    gridcast_reduce, gridcast_allreduce, gridcast_reduce_scatter, gridcast_barrier, &
    gridcast_halo, gridcast_split, gridcast_exchange, gridcast_alltoall, gridcast_alltoallv
  public :: gridcast_state, gridcast_save, gridcast_restore, gridcast_restore_needed, &
    gridcast_no_checkpoint, gridcast_moved, gridcast_state_lost, gridcast_stopped, gridcast_finish
  public :: gridcast_begin_timestep, gridcast_send, gridcast_receive, gridcast_any_rank, &
    gridcast_any_tag
  public :: gridcast_batch, gridcast_abort, gridcast_sum, gridcast_prod, gridcast_min, gridcast_max

  type(exact_op), parameter, public :: gridcast_exact = exact_op()

  ! The last index of a halo's buffers.
  integer, parameter, public :: gridcast_east = 1, gridcast_south = 2, gridcast_west = 3, &
    gridcast_north = 4

  ! Only wait() or test() closes a request. Until then its buffers must exist. An open one that
  ! goes out of scope, or is started again, stops the program. So does a copy of it, once the other
  ! has been closed (tickets.c).
  type, public :: gridcast_request
    type(c_ptr), private :: handle = c_null_ptr
    type(c_ticket), private :: ticket
  contains
    procedure :: wait, test, cancel
    final :: require_closed
  end type

  type, public :: gridcast_comm
    type(c_ptr) :: handle = c_null_ptr  ! The C API's gridcast_comm*.
    type(c_ticket), private :: ticket
  contains
    procedure :: is_open, rank => rank_of, size => size_of, members, grid, locate, free
    procedure :: barrier, batch, begin_batch, claim, end_batch, abandon_batch
    include "names_of_collectives.inc"
    include "names_of_allocations.inc"
    include "names_of_exact_sum.inc"
    procedure, private, non_overridable :: start_any, start_exact_sum
    generic :: start => start_any, start_exact_sum
    procedure :: split, split_rows, split_columns, duplicate, leave
    procedure :: save => save_state, start_save, restore, start_over, flush => flush_checkpoint
    procedure :: begin_timestep, start_send, start_receive, probe
    procedure :: finish, stopped, survive
    procedure :: set_deadline, set_zero_copy, rejoin, rejoined, reopen, next_sequence, successes
  end type

  interface
    include "exact_sum.inc"
  end interface

  abstract interface
    subroutine beginning()
    end subroutine
    subroutine working(outcome)
      import
      type(gridcast_outcome), intent(out) :: outcome
    end subroutine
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
    call issue(held(comm), c_call(gridcast_barrier), outcome)
  end subroutine

  include "collectives.inc"
  include "allocations.inc"

  ! Makes one batch of the calls in `body`, a subroutine without arguments. If one that has no
  ! `outcome` fails, the rest of the body is skipped, however deep it is. See docs/batches.md.
  recursive subroutine batch(comm, body, outcome)
    class(gridcast_comm), intent(in) :: comm
    procedure(batch_body) :: body
    type(gridcast_outcome), intent(out), optional :: outcome
    integer(c_int) :: status
    status = status_of_batch(held(comm), body)
    call report(status, outcome)
  end subroutine

  ! Between these, a call that has no `outcome` just returns if it fails, since the end has the same
  ! failure. But inside the body of another batch, it leaves that.
  subroutine begin_batch(comm)
    class(gridcast_comm), intent(in) :: comm
    call report(c_begin_batch(held(comm)))
  end subroutine

  ! Until the end of the batch on `comm`, any thread's calls on `other` are part of it too.
  subroutine claim(comm, other)
    class(gridcast_comm), intent(in) :: comm, other
    call report(c_claim_for_batch(held(comm), held(other)))
  end subroutine

  subroutine end_batch(comm, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_end_batch(held(comm)), outcome)
  end subroutine

  subroutine abandon_batch(comm, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_abandon_batch(held(comm)), outcome)
  end subroutine

  ! Starts any collective. Its buffers are gridcast_buffer(variable), and are the library's until
  ! the request has given an outcome. One that this rank lacks is left out. With `zero_copy` the
  ! request uses them where they lie, so they must not be local to a routine that might return first.
  ! It is off for that risk. Turn it on for long calls, or where memory is short: in C++ a sum of 16
  ! MiB over loopback TCP took 20.4 ms against 26.8. See journal/decisions/endings.md.
  subroutine start_any(comm, collective, request, input, output, op, root, counts, outcome, &
    zero_copy, pattern, receive_counts)
    class(gridcast_comm), intent(in) :: comm
    integer, intent(in) :: collective
    type(gridcast_request), intent(out) :: request
    type(c_buffer), target, intent(in), optional :: input, output
    integer, intent(in), optional :: op, root, counts(:), receive_counts(:)
    type(gridcast_pattern), intent(in), optional :: pattern
    type(gridcast_outcome), intent(out), optional :: outcome
    logical, intent(in), optional :: zero_copy
    type(c_call) :: what
    what = c_call(collective)
    if (present(op)) what%op = op
    if (present(root)) what%root = root
    call issue(held(comm), what, outcome, input, output, counts, request%handle, zero_copy, &
      pattern, receive_counts)
    request%ticket = ticket_for(request%handle)
  end subroutine

  subroutine start_exact_sum(comm, collective, request, input, output, op, outcome, zero_copy)
    class(gridcast_comm), intent(in) :: comm
    integer, intent(in) :: collective
    type(gridcast_request), intent(out) :: request
    type(c_buffer), target, intent(in), optional :: input, output
    type(exact_op), intent(in) :: op
    type(gridcast_outcome), intent(out), optional :: outcome
    logical, intent(in), optional :: zero_copy
    call start_any(comm, collective, request, input, output, op%number, outcome=outcome, &
      zero_copy=zero_copy)
  end subroutine

  ! See docs/messages.md. These two take their buffers as start() does.
  subroutine start_send(comm, data, to, request, tag, outcome, zero_copy)
    class(gridcast_comm), intent(in) :: comm
    type(c_buffer), target, intent(in) :: data
    integer, intent(in) :: to
    type(gridcast_request), intent(out) :: request
    integer, intent(in), optional :: tag
    type(gridcast_outcome), intent(out), optional :: outcome
    logical, intent(in), optional :: zero_copy
    call post(held(comm), gridcast_send, data, to, tag, outcome, request%handle, zero_copy)
    request%ticket = ticket_for(request%handle)
  end subroutine

  subroutine start_receive(comm, room, from, request, tag, outcome, zero_copy)
    class(gridcast_comm), intent(in) :: comm
    type(c_buffer), target, intent(in) :: room
    integer, intent(in) :: from
    type(gridcast_request), intent(out) :: request
    integer, intent(in), optional :: tag
    type(gridcast_outcome), intent(out), optional :: outcome
    logical, intent(in), optional :: zero_copy
    call post(held(comm), gridcast_receive, room, from, tag, outcome, request%handle, zero_copy)
    request%ticket = ticket_for(request%handle)
  end subroutine

  ! Waits for a message that such a receive would take, and leaves it for one.
  subroutine probe(comm, from, tag, outcome)
    class(gridcast_comm), intent(in) :: comm
    integer, intent(in) :: from
    integer, intent(in), optional :: tag
    type(gridcast_outcome), intent(out), optional :: outcome
    call post(held(comm), gridcast_receive, c_buffer(), from, tag, outcome, flags=only_probes)
  end subroutine

  ! Closes a receive that no message has matched. Any other request stays open.
  subroutine cancel(request, is_cancelled)
    class(gridcast_request), intent(inout) :: request
    logical, intent(out) :: is_cancelled
    is_cancelled = polled(request, c_cancel) /= 0
  end subroutine

  ! One that a death has failed may be dropped, so that a routine can return at its first failure.
  impure elemental subroutine require_closed(request)
    type(gridcast_request), intent(inout) :: request
    if (.not. c_associated(request%handle)) return
    if (is_stale(request%ticket, request%handle)) call die_of_open_request()
    if (polled(request, c_drop_if_overtaken) == 0) call die_of_open_request()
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

  integer(c_int) function polled(request, poll) result(status)
    class(gridcast_request), intent(inout) :: request
    procedure(of_request) :: poll
    type(c_ptr) :: handle
    handle = request%handle
    if (is_stale(request%ticket, handle)) then
      call stop_with("this request is a copy of one that has already given its outcome")
    end if
    status = poll(request%handle)
    if (.not. c_associated(request%handle)) call void_ticket(request%ticket, handle)
  end function

  subroutine collect(request, poll, outcome)
    class(gridcast_request), intent(inout) :: request
    procedure(of_request) :: poll
    type(gridcast_outcome), intent(out), optional :: outcome
    integer(c_int) :: status
    status = polled(request, poll)
    call report(status, outcome)
    ! Another call may have failed while this request was open.
    if (.not. present(outcome)) call leave_failed_body()
  end subroutine

  ! See docs/checkpoints.md. The state has no intent, since a restore writes where it points.
  subroutine save_state(comm, state, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_state), target :: state
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue_with_state(held(comm), saving, state, outcome)
  end subroutine

  ! For the start of each timestep. It saves if the library finds a save due, and outcome%saved tells.
  subroutine begin_timestep(comm, state, replayable, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_state), target :: state
    logical, intent(in), optional :: replayable
    type(gridcast_outcome), intent(out), optional :: outcome
    integer :: what
    what = stepping
    if (present(replayable)) what = merge(stepping_replayably, stepping, replayable)
    call issue_with_state(held(comm), what, state, outcome)
  end subroutine

  subroutine restore(comm, state, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_state), target :: state
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue_with_state(held(comm), restoring, state, outcome)
  end subroutine

  subroutine start_over(comm, state, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_state), target :: state
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue_with_state(held(comm), starting_over, state, outcome)
  end subroutine

  subroutine flush_checkpoint(comm, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_flush(held(comm)), outcome)
  end subroutine

  ! The last collective, for when this rank's results are written and closed. It leaves the job.
  subroutine finish(comm, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_outcome), intent(out), optional :: outcome
    integer :: ignored  ! The program may have closed that unit.
    flush (output_unit, iostat=ignored)
    call report(c_finish(held(comm)), outcome)
  end subroutine

  logical function stopped(comm)
    class(gridcast_comm), intent(in) :: comm
    stopped = c_stopped(opened(comm)) /= 0
  end function

  ! Runs a program to its end through any deaths. It restores the state, or on a first start calls
  ! `begin`, which makes the state by no collective, and saves that. Then it calls `work`, which
  ! goes on from the state, writes the results and gives its first failure, and then finish(). After
  ! gridcast_restore_needed it does all that again.
  subroutine survive(comm, state, begin, work, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_state), target :: state
    procedure(beginning) :: begin
    procedure(working) :: work
    type(gridcast_outcome), intent(out), optional :: outcome
    type(gridcast_outcome) :: last
    do
      call comm%restore(state, last)
      if (last%status == gridcast_no_checkpoint) then
        call begin()
        call comm%start_over(state, last)
      end if
      if (last%ok()) call work(last)
      if (last%ok()) call comm%finish(last)
      if (last%status /= gridcast_restore_needed) exit
      call drop_begun_batches()
    end do
    if (present(outcome)) then
      outcome = last
    else if (.not. last%ok()) then
      if (.not. allocated(last%message)) last%message = "the work of survive() has failed"
      call stop_for(last%status, last%message)
    end if
  end subroutine

  subroutine start_save(comm, state, request, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_state), target :: state
    type(gridcast_request), intent(out) :: request
    type(gridcast_outcome), intent(out), optional :: outcome
    call issue_with_state(held(comm), saving, state, outcome, request%handle)
    request%ticket = ticket_for(request%handle)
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

  ! Closes a split for all its members. On the world, leaves the job and waits for the others.
  ! Either must still be freed.
  subroutine leave(comm, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_leave(held(comm)), outcome)
  end subroutine

  subroutine set_deadline(comm, seconds)
    class(gridcast_comm), intent(in) :: comm
    real(c_double), intent(in) :: seconds
    call report(c_set_deadline(held(comm), seconds))
  end subroutine

  ! Declines the copies for all of this rank's later calls, at the risk that start() describes.
  subroutine set_zero_copy(comm, zero_copy)
    class(gridcast_comm), intent(in) :: comm
    logical, intent(in) :: zero_copy
    call report(c_set_zero_copy(held(comm), merge(1, 0, zero_copy)))
  end subroutine

  subroutine rejoin(comm, world, outcome)
    class(gridcast_comm), intent(in) :: comm
    type(gridcast_comm), intent(out) :: world
    type(gridcast_outcome), intent(out), optional :: outcome
    call report(c_rejoin(held(comm), world%handle), outcome)
    world%ticket = ticket_for(world%handle)
  end subroutine
end module
