/* Transforms a 192^3 field there and back with Debian's FFTW. */
#include <fftw3-mpi.h>

int main(int argc, char** argv) {
  enum { kSide = 192 };
  MPI_Init(&argc, &argv);
  fftw_mpi_init();
  ptrdiff_t planes = 0;
  ptrdiff_t first = 0;
  fftw_complex* field = fftw_alloc_complex(
      fftw_mpi_local_size_3d(kSide, kSide, kSide, MPI_COMM_WORLD, &planes, &first));
  fftw_plan plans[2];
  for (int way = 0; way < 2; ++way) {
    plans[way] = fftw_mpi_plan_dft_3d(kSide, kSide, kSide, field, field, MPI_COMM_WORLD,
                                      way ? FFTW_BACKWARD : FFTW_FORWARD, FFTW_ESTIMATE);
  }
  for (ptrdiff_t i = 0; i < planes * kSide * kSide; ++i) field[i][0] = field[i][1] = 1 + i % 17;
  for (int turn = 0; turn < 12; ++turn) fftw_execute(plans[turn % 2]);
  if (first == 0 && planes > 0) printf("answer %.10g\n", field[5][0]);
  MPI_Finalize();
}
