"""Python restores a Fortran array into one of the same shape, in Fortran order."""
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import CannotRun, main, unsanitized

JOB = "--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea", "--"
READER = """
import sys, numpy, gridcast
with gridcast.join() as world:
    heat = numpy.zeros((6, int(sys.argv[1])), order="F")
    world.restore({"heat": heat})
    assert heat.all()
"""


@unsanitized
class FortransArrayInPython(FortranTest):
    def is_restored(self, layers: int) -> None:
        self.built("python")
        writer = self.launch(*JOB, self.compile(PROGRAMS / "saves_layers.f90"), layers)
        if writer.exit_code() != 0:
            raise CannotRun(writer.output())
        self.assertEnds(self.launch(*JOB, sys.executable, "-c", READER, layers))

    def test_may_have_two_layers(self) -> None:
        self.is_restored(2)

    def test_may_have_one_layer(self) -> None:
        self.is_restored(1)


if __name__ == "__main__":
    main()
