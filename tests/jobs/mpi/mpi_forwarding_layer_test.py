"""A profiling layer that finds the next PMPI_ function by dlsym(), behind the drop-in."""
from harness import CannotRun, JobTest, known_issue, main, symptom, unsanitized

LAYER = """
#define _GNU_SOURCE
#include <dlfcn.h>
int MPI_Init(int* count, char*** words) {
  return ((int (*)(int*, char***))dlsym(RTLD_NEXT, "PMPI_Init"))(count, words);
}
"""
PROGRAM = """
#include <mpi.h>
int main(void) { return MPI_Init(0, 0) || MPI_Barrier(MPI_COMM_WORLD) || MPI_Finalize(); }
"""


@unsanitized
class AForwardingLayer(JobTest):
    def compile(self, name: str, text: str, *flags: str) -> None:
        (self.folder / f"{name}.c").write_text(text)
        compiler = self.spawn("mpicc.openmpi", *flags, f"{name}.c", "-o", name)
        if compiler.exit_code() != 0:
            raise CannotRun(compiler.output())

    def output(self) -> str:
        drop_in = self.built("libgridcast_openmpi.so")
        self.compile("layer", LAYER, "-shared", "-fPIC")
        self.compile("program", PROGRAM)
        job = self.spawn("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", 2,
                         "--mca", "pml", "ob1", "--mca", "btl", "self,vader", "--mca", "oob_tcp_if_include", "lo",
                         "-x", f"LD_PRELOAD={drop_in}:{self.folder / 'layer'}", "-x", "GRIDCAST_GRID=1x2",
                         "-x", "GRIDCAST_THRESHOLD=0", "-x", "GRIDCAST_SUMMARY=1", "-x", "GRIDCAST_LISTEN=127.0.0.1",
                         self.folder / "program")
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return job.output()

    def test_does_not_pass_the_drop_in_by_in_silence(self) -> None:
        self.assertRegex(self.output(), "Load that layer before the drop-in|MPI_Barrier.*taken")

    # journal/bugs/mpi-forwarding-layer-turns-the-drop-in-off.md
    @known_issue(
        "wrong report",
        trigger="Under the drop-in, a profiling layer finds `PMPI_Init` by `dlsym(RTLD_NEXT)`.",
        effect="The host runs every call, as a message says.",
        way_round="Load the layer before the drop-in.")
    def test_leaves_the_drop_in_on(self) -> None:
        with symptom("a profiling layer goes straight to the host MPI"):
            self.assertRegex(self.output(), "MPI_Barrier.*taken")


if __name__ == "__main__":
    main()
