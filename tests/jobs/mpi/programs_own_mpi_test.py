"""Under --mpi, a program keeps the MPI library and the preloaded libraries that it would have under mpirun."""
import shutil
import sys
from pathlib import Path

from harness import JobTest, main, unsanitized

MODEL = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <mpi.h>
    #include <stdio.h>
    int model(void) {
      int one = 1, total = 0;
      Dl_info host;
      MPI_Init(NULL, NULL);
      MPI_Allreduce(&one, &total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
      dladdr(MPI_Get_version, &host);
      printf("%d ranks use %s\n", total, host.dli_fname);
      fflush(stdout);
      return MPI_Finalize();
    }"""
LAYER = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdio.h>
    int MPI_Init(int* count, char*** words) {
      puts("the layer was called");
      return ((int (*)(int*, char***))dlsym(RTLD_NEXT, "PMPI_Init"))(count, words);
    }"""


@unsanitized
class AnMpiProgram(JobTest):
    def setUp(self) -> None:
        super().setUp()
        self.built("gridcast-pmix")
        (self.folder / "model.c").write_text(MODEL)
        (self.folder / "main.c").write_text("int model(void); int main(void) { return model(); }")
        self.systems = Path(self.execute("pkg-config", "--variable=libdir", "ompi-c").strip()) / "libmpi.so"

    def run_mpi(self, *command: object, **variables: str) -> str:
        job = self.launch("--mpi", "openmpi", "--grid", "1x2", "--emulate=off", "--", *command, variables=variables)
        return str(self.assertEnds(job))

    def build_library_on_a_copy_of_mpi(self) -> str:
        """Returns what the model then says."""
        own = self.folder / "libmpi.so.40"
        shutil.copy(self.systems, own)
        flags = self.execute("pkg-config", "--cflags", "ompi-c").split()
        self.execute("cc", "-shared", "-fPIC", *flags, "model.c", own, f"-Wl,-rpath,{self.folder}", "-o", "libmodel.so")
        return f"2 ranks use {own}\n"

    def test_gets_the_mpi_that_only_its_library_names(self) -> None:
        answer = self.build_library_on_a_copy_of_mpi()
        self.execute("cc", "main.c", "-L.", "-lmodel", f"-Wl,-rpath,{self.folder}", "-o", "model")
        self.assertIn(answer, self.run_mpi("./model"))

    def test_gets_the_mpi_of_a_library_that_it_opens_as_it_runs(self) -> None:
        answer = self.build_library_on_a_copy_of_mpi()
        self.assertIn(answer, self.run_mpi(sys.executable, "-c", "import ctypes; ctypes.CDLL('./libmodel.so').model()"))

    def test_may_have_its_mpi_preloaded(self) -> None:
        self.execute("mpicc.openmpi", "main.c", "model.c", "-o", "model")
        self.assertIn("2 ranks use", self.run_mpi("./model", LD_PRELOAD=str(self.systems)))

    def test_may_have_a_preloaded_layer_that_looks_for_the_next_library(self) -> None:
        (self.folder / "layer.c").write_text(LAYER)
        self.execute("cc", "-shared", "-fPIC", "layer.c", "-o", "layer.so")
        self.execute("mpicc.openmpi", "main.c", "model.c", "-o", "model")
        output = self.run_mpi("./model", LD_PRELOAD=str(self.folder / "layer.so"))
        self.assertEqual(output.count("the layer was called"), 2, output)

    def test_may_be_built_with_address_sanitizer(self) -> None:
        self.execute("mpicc.openmpi", "-fsanitize=address", "main.c", "model.c", "-o", "model")
        self.assertIn("2 ranks use", self.run_mpi("./model", ASAN_OPTIONS="detect_leaks=0"))


if __name__ == "__main__":
    main()
