! Heat spreads round a ring of cells. Each timestep is one batch, of an exchange and an exact sum.
! So the result has the same bits on any grid of up to 720 ranks, whichever nodes die.
!
!   gridcast run --grid 3x4 --spares column --checkpoints memory -- build/examples/ring_fortran
module ring_model
  use gridcast
  implicit none
  integer, parameter :: cells = 720, steps = 100
  type(gridcast_comm) :: world
  type(gridcast_pattern) :: edges
  type(gridcast_state) :: state
  integer :: first, last  ! This rank's cells.
  integer, target :: step
  real(8), allocatable, target :: heat(:)

contains

  subroutine begin()
    integer :: cell
    step = 0
    heat(:) = [(mod(cell, 17), cell=first, last)]
  end subroutine

  ! In a batch, a call that fails skips the rest of this subroutine.
  subroutine timestep()
    real(8) :: ends(2), beyond(2), total
    integer :: n
    n = size(heat)
    ends = [heat(n), heat(1)]
    call world%exchange(edges, ends, beyond)
    heat(:) = ([beyond(1), heat(:n - 1)] + [heat(2:), beyond(2)])/4 + heat/2
    call world%allreduce(heat, total, gridcast_exact)
    heat(:) = heat + total/2**20
    step = step + 1
  end subroutine

  ! Goes on from the state, to the result or to the first failure.
  subroutine work(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    real(8) :: squares
    do while (outcome%ok() .and. step < steps)
      call world%begin_timestep(state, replayable=.true., outcome=outcome)  ! Saves if that is due.
      if (outcome%ok()) call world%batch(timestep, outcome)
    end do
    if (outcome%ok()) call world%save(state, outcome)  ! What follows is not replayable.
    if (outcome%ok()) call world%allreduce(heat**2, squares, gridcast_exact, outcome)
    if (outcome%ok() .and. world%rank() == 0) print "('the squares sum to ', f0.12)", squares
  end subroutine
end module

program ring
  use ring_model
  implicit none
  integer :: east, west

  call gridcast_join(world)
  east = modulo(world%rank() + 1, world%size())
  west = modulo(world%rank() - 1, world%size())
  edges = gridcast_pattern("edges", [east, west], [1, 1], [west, east], [1, 1])
  first = cells*world%rank()/world%size()
  last = cells*(world%rank() + 1)/world%size() - 1
  allocate (heat(last - first + 1))
  call state%add("step", gridcast_buffer(step))
  call state%add("heat", gridcast_buffer(heat))

  call world%survive(state, begin, work)
  call world%free()
end program
