"""Under MPICH, freeing a communicator gives the same code with the drop-in as without it."""
from harness import CannotRun, JobTest, main, unsanitized

PROGRAM = """
subroutine on_delete(comm, key, value, state, error)
  use mpi
  integer :: comm, key, error
  integer(MPI_ADDRESS_KIND) :: value, state
  error = merge(MPI_ERR_OTHER, MPI_SUCCESS, value == state)
end subroutine

program frees
  use mpi
  external :: on_delete
  integer :: comm, key, error
  integer(MPI_ADDRESS_KIND) :: failing, value
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  do failing = 1, 3
    call MPI_Comm_split(MPI_COMM_WORLD, 0, 0, comm, error)
    do value = 1, 2
      call MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_delete, key, failing, error)
      call MPI_Comm_set_attr(comm, key, value, error)
    end do
    call MPI_Comm_free(comm, error)
    print '(a, l1)', 'freed: ', error == MPI_SUCCESS
  end do
  call MPI_Finalize(error)
end program
"""


@unsanitized
class AFailingDeleteCallback(JobTest):
    def outcomes(self, *variables: str) -> list[str]:
        job = self.spawn("mpirun.mpich", "-n", 1, "env", "GRIDCAST_GRID=1x1", "GRIDCAST_SUMMARY=1", *variables,
                         self.folder / "frees")
        return [line for line in self.assertEnds(job).splitlines() if line.startswith("freed")]

    # journal/bugs/mpich-loses-a-delete-callbacks-error.md
    def test_in_fortran_fails_the_free_just_as_under_mpich_alone(self) -> None:
        drop_in = self.built("libgridcast_mpich.so")
        (self.folder / "frees.f90").write_text(PROGRAM)
        compiler = self.spawn("mpif90.mpich", "frees.f90", "-o", "frees")
        if compiler.exit_code() != 0:
            raise CannotRun(compiler.output())
        expected = self.outcomes()
        self.assertEqual(set(expected), {"freed: F", "freed: T"})
        self.assertEqual(self.outcomes(f"LD_PRELOAD={drop_in}"), expected)


if __name__ == "__main__":
    main()
