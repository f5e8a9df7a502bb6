"""The drop-in beside a job's other parts: its own MPI layers, and programs that lack the drop-in."""
import re
from pathlib import Path

from drop_in_test import HOST, LAUNCHER, MpiTest, program
from jobs.harness import first_free_port, wait_until
from processes import BUILD, main

DROP_IN = BUILD / f"libgridcast_{HOST}.so"
LAYER = BUILD / f"tests/libensemble_layer_{HOST}.so"


class OtherPrograms(MpiTest):
    def test_a_profiling_layer_sees_each_call_before_the_drop_in_takes_it(self) -> None:
        for libraries in f"{DROP_IN}:{LAYER}", f"{LAYER}:{DROP_IN}":
            output = self.mpirun(f"LD_PRELOAD={libraries}", program("head_count"), drop_in=None)
            self.assertEqual(re.findall(r"counted (\d+)", output), ["2"] * 4, output)
            self.assertEqual(self.calls(output), (4, 0))

    def test_a_second_program_without_the_drop_in_is_named_and_gets_no_result(self) -> None:
        output = self.execute(*LAUNCHER, "-n", 3, "env", f"LD_PRELOAD={DROP_IN}", "GRIDCAST_GRID=2x2",
                              program("head_count"), ":", "-n", 1, program("head_count"), succeeds=False)
        self.assertNotIn("counted", output)
        self.assertIn("rank 3 has not loaded the drop-in", output)

    def test_a_name_server_does_not_hide_a_rank_without_the_drop_in(self) -> None:
        if HOST != "mpich":
            return  # Only MPICH has that server.
        port = first_free_port("127.0.0.1", 1)
        self.start("hydra_nameserver", "-port", port)
        wait_until(lambda: f":{port:04X} 00000000:0000 0A" in Path("/proc/net/tcp").read_text(), "the name server")
        output = self.execute(*LAUNCHER, "-nameserver", f"localhost:{port}", "-n", 3, "env", f"LD_PRELOAD={DROP_IN}",
                              "GRIDCAST_GRID=2x2", program("head_count"), ":", "-n", 1, program("head_count"),
                              succeeds=False)
        self.assertIn("rank 3 has not loaded the drop-in", output)

    def test_a_program_of_the_standard_abi_is_refused(self) -> None:
        (self.folder / "abi.c").write_text("int MPI_Init() { return 0; } int PMPI_Init() { return 0; }")
        (self.folder / "model.c").write_text("int MPI_Init(); int main() { return MPI_Init(0, 0); }")
        self.execute("cc", "-shared", "-fPIC", "abi.c", "-o", "libmpi_abi.so")
        self.execute("cc", "model.c", "-L.", "-lmpi_abi", f"-Wl,-rpath,{self.folder}", "-o", "model")
        self.assertIn("built for MPI's standard ABI", self.execute("./model", LD_PRELOAD=str(DROP_IN), succeeds=False))

    def test_the_summary_begins_with_all_that_the_host_ran(self) -> None:
        first = re.search(r"gridcast: (?!emulation).*", self.scene("pending_send"))
        self.assertRegex(first[0] if first else "", r"left [1-9]\d* calls to the host")


if __name__ == "__main__":
    main()
