! Every collective from Fortran.
program every
  use gridcast
  implicit none
  character(*), parameter :: names(10) = [character(14) :: "barrier", "broadcast", "scatter", &
    "gather", "allgather", "reduce", "allreduce", "reduce_scatter", "alltoall", "halo"]
  type(gridcast_comm) :: world
  real(8), allocatable :: input(:), output(:)
  real(8) :: checksum
  integer(8) :: start, finish, rate
  integer :: part, whole, calls, rounds, last, which, round, i

  call gridcast_join(world)
  part = argument(1)
  calls = argument(2)
  rounds = argument(3)
  whole = part*world%size()
  last = world%size() - 1
  input = [((world%rank() + 1)*(1 + mod(i, 5)), i=0, max(whole, 4*part) - 1)]
  allocate (output(size(input)))
  do which = 1, size(names)
    output = 0
    do round = 0, rounds - 1
      call world%barrier()
      call system_clock(start, rate)
      do i = 1, calls
        call run(which)
      end do
      call system_clock(finish)
      checksum = 0
      do i = 1, size(output)
        checksum = checksum + output(i)*(1 + mod(i - 1, 7))
      end do
      print "(a, 2(1x, i0), 1x, es12.5, 1x, i0)", trim(names(which)), round, world%rank(), &
        real(finish - start, 8)/rate, int(checksum, 8)
    end do
  end do
  call world%free()

contains

  integer function argument(number)
    integer, intent(in) :: number
    character(20) :: text
    call get_command_argument(number, text)
    read (text, *) argument
  end function

  subroutine run(which)
    integer, intent(in) :: which
    select case (which)
    case (1); call world%barrier()
    case (2)
      if (world%rank() == last) call world%broadcast(input(:whole), last)
      if (world%rank() /= last) call world%broadcast(output(:whole), last)
    case (3); call world%scatter(input(:whole), output(:part), last)
    case (4); call world%gather(input(:part), output(:whole), 0)
    case (5); call world%allgather(input(:part), output(:whole))
    case (6); call world%reduce(input(:whole), output(:whole), gridcast_sum, 0)
    case (7); call world%allreduce(input(:whole), output(:whole), gridcast_sum)
    case (8); call world%reduce_scatter(input(:whole), output(:part), gridcast_sum)
    case (9); call world%alltoall(input(:whole), output(:whole))
    case (10); call world%halo(input(:4*part), output(:4*part))
    end select
  end subroutine
end program
