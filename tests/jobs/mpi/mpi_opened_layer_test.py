"""A profiling layer that the program opens at run time, before the library that uses MPI."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized

PROGRAM = """
import ctypes, sys
ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
sys.exit(ctypes.CDLL(sys.argv[2]).main(0, None))
"""


@unsanitized
class AnOpenedLayer(JobTest):
    def output_of(self, *words: object) -> str:
        process = self.spawn(*words)
        if process.exit_code() != 0:
            raise CannotRun(process.output())
        return str(process.output())

    def counts(self, *variables: str) -> list[str]:
        output = self.output_of("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
                                "--mca", "pml", "ob1", "--mca", "btl", "self,vader",
                                "--mca", "oob_tcp_if_include", "lo",
                                "-n", 2, "env", *variables, sys.executable, "-c", PROGRAM,
                                self.built("tests/libensemble_layer_openmpi.so"), self.folder / "libmodel.so")
        return re.findall(r"counted (\d+)", output)

    def test_still_sees_each_call(self) -> None:
        drop_in = self.built("libgridcast_openmpi.so")
        self.output_of("mpicxx.openmpi", "-DOMPI_SKIP_MPICXX", "-shared", "-fPIC", SOURCE / "tests/mpi/head_count.cpp",
                       "-o", "libmodel.so")
        if self.counts() != ["1", "1"]:
            raise CannotRun("the layer has no effect even without the drop-in")
        self.assertEqual(self.counts(f"LD_PRELOAD={drop_in}", "GRIDCAST_GRID=1x2", "GRIDCAST_LISTEN=127.0.0.1"),
                         ["1", "1"])


if __name__ == "__main__":
    main()
