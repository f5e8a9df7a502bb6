! Compiles only if the compiler takes forms that overlap, and runs well only if it then prefers the
! narrower one. See "Arrays" and "Precedence" in gridcast.f90.
module overlapping
  type :: with_last_forms
  contains
    procedure, pass(comm) :: of_any_rank, some_of_any_rank
    generic :: take => of_any_rank
    generic :: scatter => some_of_any_rank
  end type
  type, extends(with_last_forms) :: with_class_forms
  contains
    procedure, pass(comm) :: of_class, some_of_class
    generic :: take => of_class
    generic :: scatter => some_of_class
  end type
  type, extends(with_class_forms) :: comm_type
  contains
    procedure, pass(comm) :: of_reals, some_reals
    generic :: take => of_reals
    generic :: scatter => some_reals
  end type
contains
  integer function of_reals(comm, data, root, outcome)
    class(comm_type), optional :: comm
    real :: data(:)
    integer :: root
    real, optional :: outcome
    of_reals = 1
  end function
  integer function of_class(data, root, comm, outcome)
    class(with_class_forms), optional :: comm
    class(*) :: data(:)
    integer :: root
    real, optional :: outcome
    of_class = 2
  end function
  integer function of_any_rank(data, comm, root, outcome)
    class(with_last_forms), optional :: comm
    type(*) :: data(..)
    integer :: root(..)
    real, optional :: outcome
    of_any_rank = 3
  end function
  integer function some_reals(comm, blocks, mine, root, counts)
    class(comm_type), optional :: comm
    type(*) :: blocks(..)
    real :: mine(:)
    integer :: root
    integer, optional :: counts(:)
    some_reals = 1
  end function
  integer function some_of_class(blocks, comm, mine, root, counts)
    class(with_class_forms), optional :: comm
    type(*) :: blocks(..)
    class(*) :: mine(:)
    integer :: root
    integer, optional :: counts(:)
    some_of_class = 2
  end function
  integer function some_of_any_rank(blocks, mine, root, comm, counts)
    class(with_last_forms), optional :: comm
    type(*) :: blocks(..)
    type(*) :: mine(..)
    class(*) :: root
    integer, optional :: counts(:)
    some_of_any_rank = 3
  end function
end module

program check
  use overlapping
  type(comm_type) :: comm
  if (any([comm%take([1.0], 0), comm%take([1], 0), comm%take(1, 0)] /= [1, 2, 3])) error stop
  if (any([comm%scatter(0, [1.0], 0), comm%scatter(0, [1], 0), comm%scatter(0, 1, 0)] /= [1, 2, 3])) &
    error stop
end program
