"""Each machine compiles the same source for itself, or has a wrapper stage it."""

import sys

from harness import BUILD, SOURCE, JobTest, Process, main, unsanitized

MODEL = """#include <gridcast/gridcast.hpp>
extern "C" int gain();
int add(int one, int other) { return one + other; }
int main() {
  gridcast::Communicator world = gridcast::join();
  int sum = gain();
  return world.allreduce(std::span(&sum, 1), std::span(&sum, 1), gridcast::custom<int>(add)) ? sum != 2 : 1;
}
"""
REFUSAL = "different builds"


@unsanitized
class BuiltOnEachMachine(JobTest):
    def job_of(self, *gains: int, appended: bytes = b"") -> list[Process]:
        (self.folder / "model.cpp").write_text(MODEL)
        self.assertEnds(self.spawn("c++", "-std=c++20", "-c", f"-I{SOURCE}/include", "model.cpp"))
        for at, gain in enumerate(gains):
            (self.folder / str(at)).mkdir()
            draft = self.folder / f"draft{'-and-more' * at}.c"
            draft.write_text(f"int value = {gain}; int gain(void) {{ return value; }}")
            self.assertEnds(self.spawn("sh", "-ec", f"""
                cc -g -shared -fPIC {draft} -o {at}/libgain.so
                echo 'static int unused;' > {draft}
                c++ -g model.o -x c {draft} -o {at}/model -L{at} -lgain \\
                    -L{BUILD} -lgridcast '-Wl,-rpath,$ORIGIN:{BUILD}'
            """))
        with open(self.folder / "1/model", "ab") as model:
            model.write(appended)
        return [self.launch("--grid", "2x1", *self.cluster(at, 2), "--", f"{at}/model") for at in range(2)]

    def test_is_one_program(self) -> None:
        for launcher in self.job_of(1, 1):
            self.assertEnds(launcher)

    def test_is_another_if_only_a_variables_first_value_differs(self) -> None:
        launchers = self.job_of(1, 7)
        self.assertNotIn(0, [it.exit_code() for it in launchers])
        self.assertIn(REFUSAL, "".join(it.output() for it in launchers))

    def test_is_another_with_an_appended_archive(self) -> None:
        for launcher in self.job_of(1, 1, appended=b"\0"):
            self.assertEnds(launcher, 2)

    def test_is_another_though_its_linker_gives_all_files_one_build_id(self) -> None:
        """Behind a wrapper, so that the ranks compare it, and not their launchers."""
        (self.folder / "model.cpp").write_text(MODEL)
        (self.folder / "gain.c").write_text("int gain(void) { return 1; }")
        self.assertEnds(self.spawn("sh", "-ec", f"""
            c++ -std=c++20 -c -I{SOURCE}/include model.cpp
            cc -shared -fPIC -Wl,--build-id=0x12345678 gain.c -o libgain.so
            for rank in 0 1; do
              mkdir $rank
              echo "int value = $rank;" | c++ model.o -x c - -Wl,--build-id=0x12345678 -L. -lgain -L{BUILD} \\
                -lgridcast '-Wl,-rpath,$ORIGIN/..:{BUILD}' -o $rank/model
            done
        """))
        job = self.launch("--grid", "2x1", "--", "sh", "-c", "exec $GRIDCAST_RANK/model")
        self.assertTrue(job.says(REFUSAL), job.output())


@unsanitized
class StagedPythonCode(JobTest):
    def job_of(self, between: str, *flags: str) -> Process:
        self.built("python")
        (self.folder / "physics.py").write_text("GAIN = 1\n")
        (self.folder / "model.py").write_text(
            f"import physics\n{between}\nimport gridcast\nwith gridcast.join() as world:\n    world.barrier()\n")
        wrapper = 'sleep 0.1; mkdir $$; cp *.py $$; cd $$; exec "$0" "$@" model.py'
        return self.launch("--grid", "2x1", "--may-differ", "PWD", "--", "sh", "-c", wrapper, sys.executable,
                           *flags)

    def test_may_be_started_by_exec(self) -> None:
        self.assertEnds(self.job_of(""))

    def test_is_refused_if_it_changes_between_its_import_and_gridcasts(self) -> None:
        job = self.job_of("import time; time.sleep(0.1); open('physics.py', 'w').write('GAIN = 7')")
        self.assertTrue(job.says(REFUSAL), job.output())

    def test_is_refused_if_it_changes_before_a_late_start_up_hook(self) -> None:
        """As when a program finds the package by site.addsitedir()."""
        job = self.job_of("import time; time.sleep(0.1); open('physics.py', 'w').write('GAIN = 7')\n"
                          "import site; site.main()", "-S")
        self.assertTrue(job.says(REFUSAL), job.output())

    def test_still_gets_the_sites_own_customisation(self) -> None:
        self.built("python")
        (self.folder / "sitecustomize.py").write_text("print('customised')\n")
        python = self.spawn(sys.executable, "-c", "", variables={"PYTHONPATH": f"{BUILD}/python:{self.folder}"})
        self.assertEqual(self.assertEnds(python), "customised\n")


if __name__ == "__main__":
    main()
