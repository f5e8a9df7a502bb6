! Both operations use a variable of their host's, so they are passed as trampolines.
subroutine run()
  use mpi
  implicit none
  integer :: error, rank, sum, product, calls, total
  calls = 0
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call MPI_Op_create(add, .true., sum, error)
  call MPI_Op_create(multiply, .true., product, error)
  call MPI_Allreduce(3, total, 1, MPI_INTEGER, merge(product, sum, rank == 0), MPI_COMM_WORLD, error)
  if (error == MPI_SUCCESS) error stop "different operations gave a success"
  call MPI_Allreduce(3, total, 1, MPI_INTEGER, sum, MPI_COMM_WORLD, error)
  if (error /= MPI_SUCCESS .or. total /= 12) error stop "one operation gave no sum"
contains
  subroutine add(operand, result, count, type)
    integer :: count, type, operand(count), result(count)
    result = result + operand
    calls = calls + 1
  end subroutine
  subroutine multiply(operand, result, count, type)
    integer :: count, type, operand(count), result(count)
    result = result*operand
    calls = calls + 1
  end subroutine
end subroutine

program internal_procedures
  use mpi
  implicit none
  integer :: error
  call MPI_Init(error)
  call run()
  call MPI_Finalize(error)
end program
