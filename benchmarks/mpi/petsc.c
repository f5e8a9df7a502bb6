/* Solves Poisson's equation on an 800x800 grid with the conjugate gradients of Debian's PETSc. */
#include <petscksp.h>

int main(int argc, char** argv) {
  enum { kSide = 800, kCells = kSide * kSide };
  PetscInitialize(&argc, &argv, NULL, NULL);
  Mat laplacian;
  MatCreateAIJ(PETSC_COMM_WORLD, PETSC_DECIDE, PETSC_DECIDE, kCells, kCells, 5, NULL, 2, NULL,
               &laplacian);
  PetscInt first = 0;
  PetscInt end = 0;
  MatGetOwnershipRange(laplacian, &first, &end);
  for (PetscInt i = first; i < end; ++i) {
    /* PETSc ignores a negative column. */
    const PetscInt columns[] = {i, i % kSide ? i - 1 : -1, (i + 1) % kSide ? i + 1 : -1, i - kSide,
                                i + kSide < kCells ? i + kSide : -1};
    MatSetValues(laplacian, 1, &i, 5, columns, (PetscScalar[]){4, -1, -1, -1, -1}, INSERT_VALUES);
  }
  MatAssemblyBegin(laplacian, MAT_FINAL_ASSEMBLY);
  MatAssemblyEnd(laplacian, MAT_FINAL_ASSEMBLY);
  Vec solution;
  Vec source;
  MatCreateVecs(laplacian, &solution, &source);
  VecSet(source, 1);
  KSP solver;
  KSPCreate(PETSC_COMM_WORLD, &solver);
  KSPSetOperators(solver, laplacian, laplacian);
  KSPSetType(solver, KSPCG);
  KSPSetTolerances(solver, 1e-10, PETSC_DEFAULT, PETSC_DEFAULT, PETSC_DEFAULT);
  for (int turn = 0; turn < 3; ++turn) KSPSolve(solver, source, solution);
  PetscReal norm = 0;
  VecNorm(solution, NORM_2, &norm);
  PetscPrintf(PETSC_COMM_WORLD, "answer %.10e\n", (double)norm);
  return PetscFinalize();
}
