"""Programs that were written with no thought of Gridcast. Debian builds them for Open MPI."""
import shutil
import sys
from pathlib import Path

from drop_in_test import MpiTest
from processes import main


class DebianPrograms(MpiTest):
    def hpcc(self):
        return shutil.which("hpcc") or self.skipTest("hpcc is not installed")

    def test_hpcc_passes_its_own_checks(self):
        # Each line has its values first. These are a 2x2 job of order 400, and else the defaults.
        lines = ["", "", "HPL.out", 8, 1, 400, 1, 40, 0, 1, 2, 2, 16.0, 1, 2, 1, 4, 1, 2, 1, 1, 1,
                 1, 1, 1, 2, 64, 0, 0, 1, 8, "", 0, 100, 0, 40]
        (self.folder / "hpccinf.txt").write_text("".join(f"{line} \n" for line in lines))
        taken, _ = self.calls(self.mpirun(self.hpcc()))
        self.assertGreater(taken, 1000)
        report = (self.folder / "hpccoutf.txt").read_text()
        self.assertIn("Success=1", report)
        self.assertIn("MPIRandomAccess_Errors=0", report)
        self.assertNotIn("FAILED", report)

    def test_mpi4py_runs_its_benchmarks_and_pickled_collectives(self):
        if not Path("/usr/lib/python3/dist-packages/mpi4py").exists():
            self.skipTest("python3-mpi4py is not installed")
        script = """if True:
            from mpi4py import MPI, bench
            world = MPI.COMM_WORLD
            bench.helloworld(world)
            bench.ringtest(world, ["--size", "100000", "--loop", "10"])
            assert world.bcast({"from": world.rank}, root=1) == {"from": 1}
            words = ["x" * 1000 * rank for rank in range(4)]
            assert world.scatter(words) == words[world.rank]
            assert world.allgather(words[world.rank]) == words
            assert world.gather(world.rank, root=3) == ([0, 1, 2, 3] if world.rank == 3 else None)
            assert world.allreduce(world.rank) == 6
        """
        taken, passed_on = self.calls(self.mpirun(sys.executable, "-c", script))
        self.assertGreater(taken, 40)
        self.assertEqual(passed_on, 0)

    def test_operations_of_mpi4py_are_told_apart(self):
        if not Path("/usr/lib/python3/dist-packages/mpi4py").exists():
            self.skipTest("python3-mpi4py is not installed")
        script = """if True:
            import array, operator
            from mpi4py import MPI
            world = MPI.COMM_WORLD
            def reduce(combine):
                def function(operand, result, _):
                    operand, result = memoryview(operand).cast("i"), memoryview(result).cast("i")
                    result[:] = array.array("i", map(combine, operand, result))
                values = array.array("i", [3] * 100)
                try:
                    world.Allreduce(MPI.IN_PLACE, values, MPI.Op.Create(function, commute=True))
                except MPI.Exception:
                    return None
                return set(values)
            assert reduce(operator.mul if world.rank == 3 else operator.add) is None
            assert reduce(operator.add) == {12}
        """
        self.mpirun(sys.executable, "-m", "mpi4py", "-c", script)

    def test_an_operation_of_mpi4py_may_leave_junk_in_padding(self):
        if not Path("/usr/lib/python3/dist-packages/mpi4py").exists():
            self.skipTest("python3-mpi4py is not installed")
        script = """if True:
            from mpi4py import MPI
            world = MPI.COMM_WORLD
            def add_first_bytes(operand, result, _):
                operand, result = memoryview(operand).cast("B"), memoryview(result).cast("B")
                for at in range(0, len(result), 16):
                    result[at] += operand[at]
                    result[at + 15] = world.rank
            add = MPI.Op.Create(add_first_bytes, commute=True)
            for element in MPI.BYTE.Create_contiguous(16).Commit(), MPI.LONG_DOUBLE:
                values = bytearray([3] * 1600)
                world.Allreduce(MPI.IN_PLACE, [values, element], add)
                assert set(values[::16]) == {12}
        """
        self.mpirun(sys.executable, "-m", "mpi4py", "-c", script)

    def test_operations_of_the_cpp_bindings_are_told_apart(self):
        (self.folder / "model.cpp").write_text("""#include <mpi.h>
            void add(const void* from, void* into, int, const MPI::Datatype&) { *(int*)into += *(int*)from; }
            void multiply(const void* from, void* into, int, const MPI::Datatype&) { *(int*)into *= *(int*)from; }
            int main() {
              MPI::Init();
              MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
              MPI::Op differing, same;
              differing.Init(MPI::COMM_WORLD.Get_rank() == 3 ? multiply : add, true);
              same.Init(add, true);
              int three = 3, total = 0;
              if (!MPI_Allreduce(&three, &total, 1, MPI_INT, differing, MPI_COMM_WORLD)) return 1;
              if (MPI_Allreduce(&three, &total, 1, MPI_INT, same, MPI_COMM_WORLD) || total != 12) return 1;
              MPI::Finalize();
            }""")
        if "-lmpi_cxx" not in self.execute("mpicxx.openmpi", "--showme:link"):
            self.skipTest("this Open MPI has no C++ bindings")
        self.execute("mpicxx.openmpi", "model.cpp", "-o", "model")
        self.mpirun("./model")

    def test_the_drop_in_for_the_other_mpi_is_refused(self):
        self.built("libgridcast_mpich.so")
        output = self.mpirun(self.hpcc(), drop_in="mpich", succeeds=False)
        self.assertIn("load libgridcast_openmpi.so instead", output)


if __name__ == "__main__":
    main()
