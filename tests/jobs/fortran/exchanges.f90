! Exchanges and all-to-alls, on any number of ranks from 2.
program exchanges
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  type(gridcast_request) :: request
  type(gridcast_pattern) :: ring, never_made
  real(8), target :: outgoing(3), incoming(3)
  integer, allocatable :: peers(:), blocks(:), got(:), none(:)
  integer :: rank, ranks, before, i

  call gridcast_join(world)
  rank = world%rank()
  ranks = world%size()
  before = modulo(rank - 1, ranks)
  ring = gridcast_pattern("ring  ", [modulo(rank + 1, ranks), rank], [2, 1], [rank, before], [1, 2])
  outgoing = [1, 2, 3] + 10*rank
  call world%exchange(ring, outgoing, incoming)
  call expect(all(incoming == [3 + 10*rank, 1 + 10*before, 2 + 10*before]), "both messages")

  incoming = 0
  call world%start(gridcast_exchange, request, gridcast_buffer(outgoing), gridcast_buffer(incoming), &
    pattern=ring)
  call request%wait(outcome)
  call expect(outcome%collective == gridcast_exchange .and. incoming(3) == 2 + 10*before, "a request")

  allocate (none(0))
  call world%exchange(gridcast_pattern("land", none, none, none, none), outgoing(1:0), incoming(1:0))

  incoming = 7
  call world%exchange(gridcast_pattern("", [0], [3], [0], [3]), outgoing, incoming, outcome)
  call expect(outcome%status == gridcast_mismatch .and. all(incoming == 7), "a mismatch")
  call world%exchange(gridcast_pattern("", [0, 1], [3], [0], [3]), outgoing, incoming, outcome)
  call expect(index(outcome%reason, "a count for each peer") > 0, "a refusal of unequal lists")
  call world%exchange(never_made, outgoing, incoming, outcome)
  call expect(outcome%status == gridcast_refused, "a refusal of a pattern that was never made")

  peers = [(i, i=0, ranks - 1)]
  blocks = 100*rank + peers
  allocate (got(ranks), source=0)
  call world%alltoall(blocks, got)
  call expect(all(got == 100*peers + rank), "each block")
  call world%alltoallv(blocks(1:rank), merge(1, 0, peers < rank), got(1:ranks - rank - 1), &
    merge(1, 0, peers > rank))
  call expect(all(got(1:ranks - rank - 1) == 100*peers(rank + 2:) + rank), "each uneven block")
  print '(a)', "passed"
  call world%free()
contains
  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "FAILED: expected "//what
  end subroutine
end program
