"""examples/ring.py and ring.f90 replay a death, and keep their bits."""
import math
import sys

from harness import SOURCE, JobTest, main, unsanitized


def result_without_gridcast() -> str:
    heat = [cell % 17.0 for cell in range(720)]
    for _ in range(100):
        heat = [(heat[at - 1] + heat[(at + 1) % 720]) / 4 + heat[at] / 2 for at in range(720)]
        total = math.fsum(heat)
        heat = [cell + total / 2**20 for cell in heat]
    return f"the squares sum to {math.fsum(cell * cell for cell in heat):.12f}\n"


class RingExample(JobTest):
    def check(self, *command: object) -> None:
        mortal = '[ "$GRIDCAST_PROCESS" = 1 ] && export GRIDCAST_STRIKE=kill:prepared:40; exec "$@"'
        job = self.launch("--grid", "2x3", "--spares", 1, "--checkpoints", "memory",
                          "--", "sh", "-c", mortal, "sh", *command)
        self.assertIn(result_without_gridcast(), self.assertEnds(job))
        self.assertIn("SIGKILL", job.output())
        self.assertNotIn("go back", job.output())

    @unsanitized
    def test_in_python(self) -> None:
        self.built("python")
        self.check(sys.executable, SOURCE / "examples/ring.py")

    @unsanitized
    def test_in_fortran(self) -> None:
        self.check(self.built("examples/ring_fortran"))


if __name__ == "__main__":
    main()
