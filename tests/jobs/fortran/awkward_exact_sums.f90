! Every way to give an exact sum the same values. Rank 0 has three cells, and rank 1 none.
program awkward_exact_sums
  use gridcast
  implicit none
  type :: cell
    real(8) :: depth, salt
  end type
  type :: views
    real(8), pointer :: salts(:)
  end type
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  type(gridcast_request) :: request
  type(cell), allocatable, target :: cells(:)
  type(views) :: view
  real(8), allocatable, target :: salt(:), below(:), field(:, :)
  real(8), target :: total, totals(2), columns(2, 2)
  integer :: n, i

  call gridcast_join(world)
  n = merge(3, 0, world%rank() == 0)
  allocate (salt(0:n - 1), field(2, n), source=100d0)
  salt(:) = [(i, i=1, n)]
  field(2, :) = salt
  cells = [(cell(100, i), i=1, n)]
  call point(view%salts)

  total = 0
  call world%allreduce(salt, total, gridcast_exact, outcome)
  call judge("an array from 0")
  call world%allreduce(abs(salt), total, gridcast_exact, outcome)
  call judge("an expression")
  call world%allreduce(reshape(salt, [1, n, 1, 1, 1, 1, 1]), total, gridcast_exact, outcome)
  call judge("seven dimensions")
  call world%allreduce(2d0*n, total, gridcast_exact, outcome)
  call judge("a scalar")
  call world%allreduce(field(2, :), total, gridcast_exact, outcome)
  call judge("a strided section")
  call world%allreduce(cells%salt, total, gridcast_exact, outcome)
  call judge("a part")
  call world%allreduce(view%salts, total, gridcast_exact, outcome)
  call judge("a pointer to a part")
  call sum_pointer(view%salts)
  call judge("a dummy pointer to a part")
  allocate (below(-n:-1), source=salt)
  call world%allreduce(below, total, gridcast_exact, outcome)
  call judge("an array that ends at -1")
  below = pack(field, field < 100)
  call world%allreduce(below, total, gridcast_exact, outcome)
  call judge("an array that pack() has made")
  associate (row => field(2, :))
    call world%allreduce(row, total, gridcast_exact, outcome)
    call judge_unless_refused("a name for a strided section")
    call world%allreduce((row), total, gridcast_exact, outcome)
    call judge("that name in parentheses")
  end associate
  call sum_any_rank(field(2, :))
  call judge_unless_refused("a strided section of a selected rank")
  columns = reshape([100, 1, 100, 2], [2, 2])
  associate (row => columns(2, :))
    call world%allreduce_in_place(row, gridcast_exact, outcome)
  end associate
  total = sum(columns) - 200
  call judge_unless_refused("a name for a strided section, in place")
  call world%start(gridcast_allreduce, request, gridcast_buffer(salt), gridcast_buffer(total), &
    gridcast_exact)
  call request%wait(outcome)
  call judge("a request")
  totals = [3d0, 1d300*(1 - 2*world%rank())]
  call world%allreduce_in_place(totals, gridcast_exact, outcome)
  total = sum(totals)
  call judge("two sums in place")
  print "(a)", "passed"

contains

  subroutine point(salts)
    real(8), pointer :: salts(:)
    salts => cells%salt
  end subroutine

  subroutine sum_pointer(salts)
    real(8), pointer :: salts(:)
    call world%allreduce(salts, total, gridcast_exact, outcome)
  end subroutine

  subroutine sum_any_rank(values)
    real(8), intent(in) :: values(..)
    select rank (values)
    rank (1)
      call world%allreduce(values, total, gridcast_exact, outcome)
    rank default
      call world%allreduce(0d0, total, gridcast_exact, outcome)
    end select
  end subroutine

  ! gfortran 12 does not pack these.
  subroutine judge_unless_refused(what)
    character(*), intent(in) :: what
    if (outcome%status /= gridcast_refused) call judge(what)
    total = 0
  end subroutine

  subroutine judge(what)
    character(*), intent(in) :: what
    if (.not. outcome%ok()) error stop "FAILED: expected a sum of "//what//", not "//outcome%message
    if (total /= 6) error stop "FAILED: expected 6 of "//what
    total = 0
  end subroutine
end program
