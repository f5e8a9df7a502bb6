! Routines that return with a request open. Their callers, in started.f90, see only the interfaces.
module starters
  use gridcast
  implicit none
contains
  subroutine start_on_targets(comm, request, mine, total)
    type(gridcast_comm) :: comm
    type(gridcast_request), intent(out) :: request
    real(8), target :: mine, total
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
  end subroutine

  subroutine start_on_asynchronous(comm, request, mine, total)
    type(gridcast_comm) :: comm
    type(gridcast_request), intent(out) :: request
    real(8), asynchronous :: mine, total
    call comm%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
  end subroutine
end module
