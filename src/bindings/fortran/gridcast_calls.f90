! Checks a call's buffers, and hands it to the C API. A call that is wrong still takes its number,
! and is refused on every rank.
module gridcast_calls
  use gridcast_buffers
  use gridcast_c
  use gridcast_outcomes
  use gridcast_patterns
  implicit none
  private
  public :: issue, find_flaw

  integer(c_int), parameter :: uncopied = 1, to_result = 4  ! See gridcast_issue_packed().

contains

  ! A buffer that this rank lacks may be left out. With `request`, the collective only starts.
  subroutine issue(comm, collective, outcome, input, output, counts, request, zero_copy, pattern, &
    receive_counts, names_result)
    type(c_ptr), value :: comm
    type(c_call), intent(in) :: collective
    type(gridcast_outcome), intent(out), optional :: outcome
    type(c_buffer), target, intent(in), optional :: input, output
    integer, intent(in), optional :: counts(:), receive_counts(:)
    type(c_ptr), intent(out), optional :: request
    logical, intent(in), optional :: zero_copy, names_result
    type(gridcast_pattern), target, intent(in), optional :: pattern
    integer(c_size_t), allocatable, target :: wide_counts(:), wide_receive_counts(:)
    type(c_pattern), target :: spelled
    character(:), allocatable :: flaw
    type(c_call) :: what
    type(c_buffer) :: from, to
    integer(c_int) :: flags, status
    what = collective
    flags = 0
    if (present(input)) from = input
    if (present(output)) to = output
    if (.not. present(input)) from = emptied(to)
    if (.not. present(output)) to = emptied(from)
    if (c_associated(comm)) then  ! Otherwise the C API says that it is closed.
      if (present(counts)) call widen(counts, wide_counts, what%counts)
      if (present(receive_counts)) call widen(receive_counts, wide_receive_counts, what%receive_counts)
      if (present(pattern)) call spell(pattern, spelled, flaw)
      if (present(pattern) .and. .not. allocated(flaw)) what%pattern = c_loc(spelled)
      if (.not. allocated(flaw)) then
        call drop_unused(what, c_rank(comm), from, to, counts)
        if (what%collective == gridcast_exchange .and. present(pattern)) then
          call drop_if_unused(from, sends_nothing(pattern))
          call drop_if_unused(to, receives_nothing(pattern))
        else if (what%collective == gridcast_alltoallv .and. present(counts) .and. present(receive_counts)) then
          call drop_if_unused(from, all(counts == 0))
          call drop_if_unused(to, all(receive_counts == 0))
        end if
        call attach(what, from, to, flaw)
      end if
    end if
    if (present(zero_copy)) flags = merge(uncopied, 0, zero_copy)
    if (present(names_result)) flags = flags + merge(to_result, 0, names_result)
    if (allocated(flaw)) then
      status = c_issue(comm, what, flags, flaw//c_null_char, request)
    else
      status = c_issue(comm, what, flags, request=request)
    end if
    ! A jump out of a batch would leak these.
    if (allocated(flaw)) deallocate (flaw)
    if (allocated(wide_counts)) deallocate (wide_counts)
    if (allocated(wide_receive_counts)) deallocate (wide_receive_counts)
    call report(status, outcome)
  contains
    subroutine widen(narrow, wide, address)
      integer, intent(in) :: narrow(:)
      integer(c_size_t), allocatable, target, intent(out) :: wide(:)
      type(c_ptr), intent(inout) :: address
      wide = narrow
      if (size(narrow) /= c_size(comm) .or. any(narrow < 0)) then
        flaw = "counts needs one number for each rank, and none negative"
      else
        address = c_loc(wide)
      end if
    end subroutine
  end subroutine

  ! A flaw does no harm in a buffer of which the call uses nothing. That matters most for gfortran's
  ! copy of an empty part or expression, which looks just like the assumed-size array a(0:*).
  subroutine drop_unused(what, rank, input, output, counts)
    type(c_call), intent(in) :: what
    integer, intent(in) :: rank
    type(c_buffer), intent(inout) :: input, output
    integer, intent(in), optional :: counts(:)
    logical :: has_whole
    has_whole = rank == what%root .or. &
      all(what%collective /= [gridcast_scatter, gridcast_gather, gridcast_reduce])
    select case (what%collective)
    case (gridcast_broadcast)
      if (rank /= what%root) input = emptied(output)
    case (gridcast_gather, gridcast_allgather)
      call drop_from(input, output, counts)
    case (gridcast_scatter, gridcast_reduce_scatter)
      call drop_from(output, input, counts)
    case (gridcast_reduce, gridcast_allreduce, gridcast_halo, gridcast_alltoall)
      if (.not. is_exact_sum(what)) call drop_from(input, output)
    end select
  contains
    subroutine drop_from(mine, whole, shares)
      type(c_buffer), intent(inout) :: mine, whole
      integer, intent(in), optional :: shares(:)
      logical :: none_is_mine, none_at_all
      if (.not. has_whole) whole = emptied(mine)
      if (present(shares)) then
        none_is_mine = shares(rank + 1) == 0
        none_at_all = all(shares == 0)
      else  ! Off the root this is taken on trust. If the root expects more, the calls mismatch.
        none_is_mine = whole%flaw == flawless .and. whole%bytes == 0
        none_at_all = mine%flaw == flawless .and. mine%bytes == 0
      end if
      call drop_if_unused(mine, none_is_mine)
      call drop_if_unused(whole, none_at_all)
    end subroutine
  end subroutine

  subroutine drop_if_unused(buffer, is_unused)
    type(c_buffer), intent(inout) :: buffer
    logical, intent(in) :: is_unused
    if (is_unused .and. buffer%flaw == assumed_size .and. buffer%bytes == 0) buffer = emptied(buffer)
  end subroutine

  logical function is_exact_sum(what)
    type(c_call), intent(in) :: what
    is_exact_sum = what%collective == gridcast_allreduce .and. what%op == exact
  end function

  subroutine find_flaw(flaws, flaw)
    integer(c_int), intent(in) :: flaws(:)
    character(:), allocatable, intent(inout) :: flaw
    if (any(flaws == unallocated)) then
      flaw = "a buffer is not allocated, or is a null pointer"
    else if (any(flaws == assumed_size)) then
      flaw = "an assumed-size array has no length: pass a section, such as a(1:n). An empty "// &
        "part or expression, or a(5:3), can look like one: pass a(1:0)"
    else if (any(flaws == strided)) then
      flaw = "a buffer is not contiguous: copy the section into an array of its own"
    end if
  end subroutine

  subroutine attach(what, input, output, flaw)
    type(c_call), intent(inout) :: what
    type(c_buffer), target, intent(in) :: input, output
    character(:), allocatable, intent(inout) :: flaw
    call find_flaw([input%flaw, output%flaw], flaw)
    if (allocated(flaw)) return
    if (input%type /= output%type .or. input%element_size /= output%element_size) then
      flaw = "the input and the output differ in type, kind or string length"
    else
      what%type = input%type
      what%element_size = input%element_size
      what%input = input%start
      what%input_bytes = input%bytes
      what%output = output%start
      what%output_bytes = output%bytes
    end if
  end subroutine
end module
