"""The drop-in beside a job's other parts: its own MPI layers, and programs that lack the drop-in."""
import re

from drop_in_test import HOST, LAUNCHER, MpiTest, program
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


if __name__ == "__main__":
    main()
