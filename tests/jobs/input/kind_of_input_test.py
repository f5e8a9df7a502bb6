"""A spare that becomes rank 0 can tell a pipe from a file, as the first holder could."""
import io
import os
import re
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class AnArrayAsInput(JobTest):
    def array(self) -> bytes:
        self.built("python")
        import numpy

        stored = io.BytesIO()
        numpy.save(stored, numpy.arange(10))
        return stored.getvalue()

    def check(self, given: object) -> None:
        job = self.launch("--grid", "2x2", "--spares", 1, "--",
                          sys.executable, SOURCE / "tests/jobs/python/loads_its_input.py", stdin=given)
        job.exit_code()
        sums = re.findall(r"loaded (\w+)", job.output())
        if len(sums) != 2 or sums[0] != "45":
            raise CannotRun(job.output())
        self.assertEqual(sums[1], "45", job.output())

    def test_is_loaded_from_a_file_by_a_spare(self) -> None:
        (self.folder / "input").write_bytes(self.array())
        with open(self.folder / "input", "rb") as file:
            self.check(file)

    def test_is_loaded_from_a_pipe_by_a_spare(self) -> None:
        array = self.array()
        out, into = os.pipe()
        self.addCleanup(os.close, out)
        with open(into, "wb") as pipe:
            pipe.write(array)
        self.check(out)


if __name__ == "__main__":
    main()
