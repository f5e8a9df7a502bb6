! usage: sums_without_a_length whole|section. Rank 0 is land, and adds a zero. Rank 1 adds an assumed-size array.
program sums_without_a_length
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  character(8) :: name
  real(8) :: total

  call gridcast_join(world)
  call get_command_argument(1, name)
  if (world%rank() == 0) then
    call sum_any_rank([0d0])
  else
    call sum_column([1d0, 2d0], 1)
  end if
  if (outcome%ok() .and. total /= 3) error stop "FAILED: expected a sum of 3, or a refusal"
  print "(a)", "passed"
contains
  subroutine sum_column(values, last)
    real(8), intent(in) :: values(0:*)
    integer, intent(in) :: last
    if (name == "whole") call sum_any_rank(values)
    if (name == "section") call sum_any_rank(values(0:last))
  end subroutine

  subroutine sum_any_rank(values)
    real(8), intent(in) :: values(..)
    call world%allreduce(values, total, gridcast_exact, outcome)
  end subroutine
end program
