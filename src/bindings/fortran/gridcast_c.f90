! gridcast.h and tickets.c, as Fortran sees them.
module gridcast_c
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: gridcast_ok = 0, gridcast_membership_changed, gridcast_root_gone, &
      gridcast_mismatch, gridcast_deadline_missed, gridcast_evicted, gridcast_isolated, &
      gridcast_pending, gridcast_invalid_argument, gridcast_join_failed, gridcast_system_error, &
      gridcast_refused, gridcast_restore_needed, gridcast_no_checkpoint, gridcast_moved, &
      gridcast_state_lost, gridcast_stopped
  end enum
  enum, bind(c)
    enumerator :: gridcast_broadcast = 0, gridcast_scatter, gridcast_gather, gridcast_allgather, &
      gridcast_reduce, gridcast_allreduce, gridcast_reduce_scatter, gridcast_barrier, &
      gridcast_halo, gridcast_split, gridcast_exchange = 11, gridcast_alltoall, &
      gridcast_alltoallv, gridcast_save, gridcast_restore, gridcast_batch, gridcast_finish, &
      gridcast_begin_timestep, gridcast_send, gridcast_receive
  end enum
  enum, bind(c)
    enumerator :: gridcast_sum = 0, gridcast_prod, gridcast_min, gridcast_max, exact = 5
  end enum
  ! gfortran gives an assumed-rank dummy the same descriptor for an empty expression and for a(0:*).
  ! No other argument of an exact sum tells which it is. So this type selects exact_sum.inc.in.
  type :: exact_op
    integer :: number = exact
  end type
  enum, bind(c)
    enumerator :: raw_bytes = 0, i32, i64, f32 = 5, f64, c64, c128
  end enum

  type, bind(c) :: c_ranks
    type(c_ptr) :: ranks
    integer(c_size_t) :: count
  end type

  type, bind(c) :: c_outcome
    integer(c_int) :: status, collective
    integer(c_int64_t) :: sequence
    type(c_ranks) :: members, left, came, culprits
    type(c_ptr) :: algorithm, message, reason
    integer(c_int) :: provisional, saved
  end type

  type, bind(c) :: c_envelope
    integer(c_int) :: peer
    integer(c_int64_t) :: tag
    integer(c_size_t) :: bytes
    integer(c_int64_t) :: note
  end type

  type, bind(c) :: c_call
    integer(c_int) :: collective = 0, type = 0, op = 0, root = 0
    type(c_ptr) :: input = c_null_ptr
    integer(c_size_t) :: input_bytes = 0
    type(c_ptr) :: output = c_null_ptr
    integer(c_size_t) :: output_bytes = 0, element_size = 0
    type(c_ptr) :: counts = c_null_ptr
    type(c_funptr) :: combine = c_null_funptr
    type(c_ptr) :: context = c_null_ptr, signature = c_null_ptr
    type(c_ptr) :: pattern = c_null_ptr, receive_counts = c_null_ptr
  end type

  type, bind(c) :: c_peer_count
    integer(c_int) :: peer
    integer(c_size_t) :: count
  end type

  type, bind(c) :: c_pattern
    type(c_ptr) :: name, sends
    integer(c_size_t) :: send_count
    type(c_ptr) :: receives
    integer(c_size_t) :: receive_count
  end type

  type, bind(c) :: c_ticket
    type(c_ptr) :: counter = c_null_ptr
    integer(c_int64_t) :: value = 0
    type(c_ptr) :: handle = c_null_ptr
  end type

  type, bind(c) :: gridcast_grid
    integer(c_int) :: rows, columns, wrap, ranks_per_node
  end type

  type, bind(c) :: gridcast_place
    integer(c_int) :: row, column, world_rank
  end type

  abstract interface
    integer(c_int) function of_comm(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function of_two_comms(comm, other) bind(c)
      import
      type(c_ptr), value :: comm, other
    end function
    integer(c_int64_t) function count_of_comm(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function of_request(request) bind(c)
      import
      type(c_ptr) :: request
    end function
    integer(c_int) function opening(from, comm) bind(c)
      import
      type(c_ptr), value :: from
      type(c_ptr) :: comm
    end function
    integer(c_int) function opening_by_name(comm, name, part) bind(c)
      import
      type(c_ptr), value :: comm
      character(kind=c_char) :: name(*)
      type(c_ptr) :: part
    end function
  end interface

  procedure(of_comm), bind(c, name="gridcast_rank") :: c_rank
  procedure(of_comm), bind(c, name="gridcast_size") :: c_size
  procedure(of_comm), bind(c, name="gridcast_rejoined") :: c_rejoined
  procedure(of_comm), bind(c, name="gridcast_stopped") :: c_stopped
  procedure(of_comm), bind(c, name="gridcast_finish") :: c_finish
  procedure(of_comm), bind(c, name="gridcast_leave") :: c_leave
  procedure(of_comm), bind(c, name="gridcast_begin_batch") :: c_begin_batch
  procedure(of_two_comms), bind(c, name="gridcast_claim_for_batch") :: c_claim_for_batch
  procedure(of_comm), bind(c, name="gridcast_end_batch") :: c_end_batch
  procedure(of_comm), bind(c, name="gridcast_abandon_batch") :: c_abandon_batch
  procedure(count_of_comm), bind(c, name="gridcast_next_sequence") :: c_next_sequence
  procedure(count_of_comm), bind(c, name="gridcast_successes") :: c_successes
  procedure(of_request), bind(c, name="gridcast_wait") :: c_wait
  procedure(of_request), bind(c, name="gridcast_drop_if_overtaken") :: c_drop_if_overtaken
  procedure(of_request), bind(c, name="gridcast_test") :: c_test
  procedure(opening), bind(c, name="gridcast_join") :: c_join
  procedure(opening), bind(c, name="gridcast_rejoin") :: c_rejoin
  procedure(opening_by_name), bind(c, name="gridcast_split_rows") :: c_split_rows
  procedure(opening_by_name), bind(c, name="gridcast_split_columns") :: c_split_columns
  procedure(opening_by_name), bind(c, name="gridcast_duplicate") :: c_duplicate
  procedure(opening_by_name), bind(c, name="gridcast_reopen") :: c_reopen

  interface
    type(c_ptr) function c_last_outcome() bind(c, name="gridcast_last_outcome")
      import
    end function
    type(c_envelope) function c_last_envelope() bind(c, name="gridcast_last_envelope")
      import
    end function
    subroutine gridcast_abort(code) bind(c, name="gridcast_abort")
      import
      integer(c_int), value :: code
    end subroutine
    subroutine c_free(comm) bind(c, name="gridcast_free")
      import
      type(c_ptr), value :: comm
    end subroutine
    type(gridcast_grid) function c_grid(comm) bind(c, name="gridcast_get_grid")
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function c_locate(comm, rank, place) bind(c, name="gridcast_locate")
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: rank
      type(gridcast_place) :: place
    end function
    integer(c_int) function c_members(comm, ranks) bind(c, name="gridcast_members")
      import
      type(c_ptr), value :: comm
      integer(c_int) :: ranks(*)
    end function
    integer(c_int) function c_issue(comm, spelled, flags, refusal, request) &
      bind(c, name="gridcast_issue_packed")
      import
      type(c_ptr), value :: comm
      type(c_call), target :: spelled
      integer(c_int), value :: flags
      character(kind=c_char), optional :: refusal(*)
      type(c_ptr), optional :: request
    end function
    integer(c_int) function c_split(comm, name, colour, key, part) bind(c, name="gridcast_split")
      import
      type(c_ptr), value :: comm
      character(kind=c_char) :: name(*)
      integer(c_int), value :: colour, key
      type(c_ptr) :: part
    end function
    integer(c_int) function c_set_deadline(comm, seconds) bind(c, name="gridcast_set_deadline")
      import
      type(c_ptr), value :: comm
      real(c_double), value :: seconds
    end function
    integer(c_int) function c_set_zero_copy(comm, zero_copy) bind(c, name="gridcast_set_zero_copy")
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: zero_copy
    end function
    type(c_ticket) function ticket_for(handle) bind(c, name="gridcast_fortran_ticket_for")
      import
      type(c_ptr), value :: handle
    end function
    logical(c_bool) function is_stale(ticket, handle) bind(c, name="gridcast_fortran_is_stale")
      import
      type(c_ticket), intent(in) :: ticket
      type(c_ptr), value :: handle
    end function
    subroutine void_ticket(ticket, handle) bind(c, name="gridcast_fortran_void_ticket")
      import
      type(c_ticket), intent(inout) :: ticket
      type(c_ptr), value :: handle
    end subroutine
    subroutine drop_begun_batches() bind(c, name="gridcast_drop_begun_batches")
    end subroutine
    subroutine die_of_open_request() bind(c, name="gridcast_fortran_die_of_open_request")
    end subroutine
    pure integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface
end module
