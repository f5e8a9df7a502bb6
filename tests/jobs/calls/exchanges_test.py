"""Exchanges and all-to-alls between real processes, in C and Python. fortran_test.py has Fortran's."""
import sys

from harness import SOURCE, JobTest, main, unsanitized


class Exchanges(JobTest):
    def check(self, *command: object) -> None:
        job = self.launch("--grid", "2x3", "--ranks-per-node", 2, "--", *command)
        self.assertEqual(self.assertEnds(job).count("passed"), 12)

    def test_a_c_program_trades_with_its_peers_and_hears_of_its_mistakes(self) -> None:
        self.check(self.program("exchanges_in_c"))

    @unsanitized
    def test_a_python_program_trades_with_its_peers_and_hears_of_its_mistakes(self) -> None:
        self.built("python")
        self.check(sys.executable, SOURCE / "tests/jobs/python/exchanges.py")


if __name__ == "__main__":
    main()
