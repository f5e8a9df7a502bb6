"""A profiling layer that one of the program's libraries needs, and not the executable itself."""
import re

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class ALibrarysLayer(JobTest):
    def output_of(self, *words: object) -> str:
        process = self.spawn(*words)
        if process.exit_code() != 0:
            raise CannotRun(process.output())
        return str(process.output())

    def counts(self, *variables: str) -> list[str]:
        output = self.output_of("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
                                "--mca", "pml", "ob1", "--mca", "btl", "self,vader",
                                "--mca", "oob_tcp_if_include", "lo",
                                "-n", 2, "env", *variables, self.folder / "program")
        return re.findall(r"counted (\d+)", output)

    def test_still_sees_each_call(self) -> None:
        drop_in, layer = self.built("libgridcast_openmpi.so"), self.built("tests/libensemble_layer_openmpi.so")
        model = self.folder / "libmodel.so"
        self.output_of("mpicxx.openmpi", "-DOMPI_SKIP_MPICXX", "-shared", "-fPIC", SOURCE / "tests/mpi/head_count.cpp",
                       layer, "-o", model)
        self.output_of("g++", model, "-o", "program")
        if self.counts() != ["1", "1"]:
            raise CannotRun("the layer has no effect even without the drop-in")
        self.assertEqual(self.counts(f"LD_PRELOAD={drop_in}", "GRIDCAST_GRID=1x2", "GRIDCAST_LISTEN=127.0.0.1"),
                         ["1", "1"])


if __name__ == "__main__":
    main()
