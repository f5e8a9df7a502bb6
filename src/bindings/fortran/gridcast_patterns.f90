! One rank's part in an exchange. It is a plain value, like gridcast::Pattern.
module gridcast_patterns
  use gridcast_c
  implicit none
  private
  public :: spell, sends_nothing, receives_nothing

  type, public :: gridcast_pattern
    private
    character(kind=c_char), allocatable :: name(:)
    ! Each has one element to spare, since an empty array has no address.
    type(c_peer_count), allocatable :: sends(:), receives(:)
  end type

  interface gridcast_pattern
    module procedure :: new_pattern
  end interface

contains

  ! Lists that are wrong make a pattern whose calls are refused, so that all ranks hear of it.
  function new_pattern(name, to, send_counts, from, receive_counts) result(pattern)
    character(*), intent(in) :: name
    integer, intent(in) :: to(:), send_counts(:), from(:), receive_counts(:)
    type(gridcast_pattern) :: pattern
    allocate (pattern%name, source=transfer(trim(name)//c_null_char, [c_null_char]))
    call pair_up(to, send_counts, pattern%sends)
    call pair_up(from, receive_counts, pattern%receives)
  end function

  subroutine pair_up(peers, counts, pairs)
    integer, intent(in) :: peers(:), counts(:)
    type(c_peer_count), allocatable, intent(out) :: pairs(:)
    integer :: i
    if (size(peers) /= size(counts) .or. any(counts < 0)) return
    pairs = [(c_peer_count(peers(i), counts(i)), i=1, size(peers)), c_peer_count(0, 0)]
  end subroutine

  ! `spelled` points into `pattern`.
  subroutine spell(pattern, spelled, flaw)
    type(gridcast_pattern), target, intent(in) :: pattern
    type(c_pattern), intent(out) :: spelled
    character(:), allocatable, intent(inout) :: flaw
    if (allocated(pattern%sends) .and. allocated(pattern%receives)) then
      spelled = c_pattern(c_loc(pattern%name), c_loc(pattern%sends), size(pattern%sends) - 1, &
        c_loc(pattern%receives), size(pattern%receives) - 1)
    else
      flaw = "a pattern comes from gridcast_pattern(), with a count for each peer, and none negative"
    end if
  end subroutine

  ! These two take a pattern in which spell() has found no flaw.
  logical function sends_nothing(pattern)
    type(gridcast_pattern), intent(in) :: pattern
    sends_nothing = all(pattern%sends%count == 0)
  end function

  logical function receives_nothing(pattern)
    type(gridcast_pattern), intent(in) :: pattern
    receives_nothing = all(pattern%receives%count == 0)
  end function
end module
