"""A block fenced as `sh` must run as it stands. Commands that are slow or need a cluster are
indented instead."""
import os
import re

from processes import BUILD, SOURCE, ProcessTest, main

README = SOURCE / "README.md"
PAGES = [*sorted((SOURCE / "docs").glob("*.md")), SOURCE / "src/plan/README.md"]
API = SOURCE / "docs/api.md"
MPI = SOURCE / "docs/mpi.md"
TUTORIAL = SOURCE / "docs/tutorial.md"


def blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", page.read_text(), re.M | re.S)


class Documents(ProcessTest):
    def setUp(self):
        """Lays out a built checkout in which commands may write."""
        super().setUp()
        (self.folder / "build").mkdir()
        for entry in BUILD.iterdir():
            if entry.name.startswith(("lib", "gridcast", "examples")):
                (self.folder / "build" / entry.name).symlink_to(entry)
        for name in "examples", "include", "tools", "workloads":
            (self.folder / name).symlink_to(SOURCE / name)

    def run_commands(self, page):
        # Building and testing is what led here.
        script = re.sub(r"^(make |build/tests/).*", "", "".join(blocks(page, "sh")), flags=re.M)
        return self.execute("bash", "-exo", "pipefail", "-c", script,
                            PATH=f"{BUILD}:{os.environ['PATH']}",
                            OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")

    def test_the_commands_of_the_readme_run(self):
        self.assertIn("[0] 6 ranks sum to 21", self.run_commands(README))

    def test_the_commands_of_the_mpi_page_run(self):
        self.built("libgridcast_openmpi.so")
        self.assertRegex(self.run_commands(MPI), r"took \d+ calls and passed on 0")

    def test_the_commands_of_the_guide_run(self):
        self.assertIn("finished with 6 ranks", self.run_commands(API))

    def test_the_guides_loop_is_the_one_that_is_built(self):
        (loop,) = (block for block in blocks(API, "cpp") if "world.successes() <" in block)
        self.assertIn(loop, (SOURCE / "examples/survive.cpp").read_text())

    def test_the_tutorials_code_is_the_code_that_is_built(self) -> None:
        model, loop = blocks(TUTORIAL, "cpp")
        self.assertIn(model, (SOURCE / "examples/tutorial/plate.hpp").read_text())
        self.assertIn(loop, (SOURCE / "examples/tutorial/resilient.cpp").read_text())

    def test_the_loop_that_redoes_a_batch_is_the_one_that_is_built(self) -> None:
        (loop,) = blocks(SOURCE / "docs/batches.md", "cpp")
        self.assertIn(loop, (SOURCE / "examples/solver.cpp").read_text())

    def test_the_commands_of_the_other_pages_run(self):
        for page in sorted(set(PAGES) - {API, MPI, TUTORIAL}):
            with self.subTest(page.name):
                self.run_commands(page)

    def test_the_commands_for_an_install_under_a_prefix_run(self):
        script = re.search(r"^    prefix=.*?\n\n", (SOURCE / "docs/installing.md").read_text(), re.M | re.S)[0]
        script = script.replace("--install build", f"--install {BUILD}")
        self.assertIn("6 ranks sum to 21", self.execute("bash", "-ec", script))

    def test_the_tutorial_builds_and_runs_from_an_install(self) -> None:
        prefix = self.folder / "installed"
        self.execute("cmake", "--install", BUILD, "--prefix", prefix)
        variables = re.findall(r"^    export .*\n", (SOURCE / "docs/installing.md").read_text(), re.M)
        said = self.execute("bash", "-ec", "".join([*variables, *blocks(TUTORIAL, "sh")]), prefix=str(prefix))
        self.assertIn("run plate has finished", said)

    def test_the_first_program_is_the_one_that_is_built(self):
        self.assertIn(blocks(README, "cpp")[0], (SOURCE / "examples/sum.cpp").read_text())


if __name__ == "__main__":
    main()
