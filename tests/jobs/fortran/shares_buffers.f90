! The `model` of programs/shares_buffers.cpp, in Fortran.
module sharing_model
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  use gridcast
  implicit none
  integer, parameter :: long = 300001
  type(gridcast_comm) :: world
  type(gridcast_state) :: state
  integer(8), target :: step = 0, value = 0
  integer(8), pointer, contiguous :: mine(:), forcing(:), total(:), blocks(:)

  interface
    subroutine raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end subroutine
  end interface

contains

  subroutine say(word, number)
    character(*), intent(in) :: word
    integer(8), intent(in) :: number
    print "('rank ', i0, 1x, a, 1x, i0, '.')", world%rank(), word, number
    flush (output_unit)
  end subroutine

  logical function has_failed(outcome, result, first, stride)
    type(gridcast_outcome), intent(in) :: outcome
    integer(8), intent(in) :: result(0:), first
    integer, intent(in) :: stride
    integer :: at
    has_failed = .not. outcome%ok()
    do at = 0, size(result) - 1
      if (result(at) /= merge(0_8, first + at*stride, has_failed)) error stop "WRONG"
    end do
  end function

  subroutine die_once()
    integer :: unit
    logical :: has_died
    inquire (file="died", exist=has_died)
    if (has_died) return
    open (newunit=unit, file="died")
    close (unit)
    call raise(9)
  end subroutine

  subroutine timestep(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    type(gridcast_request) :: request
    integer :: at, ranks
    ranks = world%size()
    do at = 1, long
      mine(at) = step + world%rank() + at - 1
    end do
    call world%broadcast_shared(mine, forcing, 0, outcome)
    if (has_failed(outcome, forcing, step, 1)) return
    if (step == 4 .and. world%rank() == 3) call die_once()
    call world%start(gridcast_allreduce, request, gridcast_buffer(mine), gridcast_buffer(total))
    call request%wait(outcome)
    if (has_failed(outcome, total, ranks*step + ranks*(ranks - 1)/2, ranks)) return
    call world%allgather(mine(1:1), blocks, outcome=outcome)
    if (has_failed(outcome, blocks, step, 1)) return
    value = value + forcing(2) + total(2) + blocks(2)
  end subroutine

  subroutine begin()
    step = 0
    value = 0
  end subroutine

  subroutine work(outcome)
    type(gridcast_outcome), intent(out) :: outcome
    type(gridcast_outcome) :: wrong
    call say("from", step)
    do while (step < 6)
      call world%begin_timestep(state, .true., outcome)
      if (outcome%ok()) call timestep(outcome)
      if (.not. outcome%ok()) return
      step = step + 1
    end do
    call world%save(state, outcome)
    if (.not. outcome%ok()) return
    call world%broadcast_shared(total, mine, 0, wrong)
    if (wrong%status == gridcast_refused) call say("result", value)
  end subroutine
end module

program shares_buffers
  use sharing_model
  implicit none
  real, pointer, contiguous :: nothing(:)
  call gridcast_join(world)
  call world%allocate(nothing, 0)
  if (size(nothing) /= 0) error stop "WRONG"
  call world%deallocate(nothing)
  call world%allocate(mine, long)
  call world%shared_result("forcing", forcing, long)
  call world%shared_result("total", total, long)
  call world%shared_result("all", blocks, world%size())
  call state%add("step", gridcast_buffer(step))
  call state%add("value", gridcast_buffer(value))
  call world%survive(state, begin, work)
  call world%free()
  call world%deallocate(mine)
  call world%deallocate(total)
  if (associated(mine) .or. associated(total)) error stop "WRONG"
end program
