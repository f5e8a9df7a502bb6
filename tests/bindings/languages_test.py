"""Each language's example and checks, on real node processes."""
import re
import sys
from collections import Counter

from processes import BUILD, SOURCE, ProcessTest, main


class Languages(ProcessTest):
    def on_grid(self, *command, options=()):
        return self.execute(BUILD / "gridcast", "run", "--grid", "2x3", *options, "--", *command,
                            PYTHONPATH=BUILD / "python")

    def check_example(self, *command):
        self.assertEqual(self.on_grid(*command), "[0] 6 ranks sum to 21\n")

    def check_api(self, *command):
        output = self.on_grid(*command, options=["--restarts", 1])
        self.assertEqual((output.count("passed"), output.count("restarted")), (6, 1), output)

    def python(self, script):
        self.built("python")
        return sys.executable, SOURCE / script

    def test_the_cpp_example_sums(self):
        self.check_example(self.built("examples/sum_cpp"))

    def test_the_c_example_sums(self):
        self.check_example(self.built("examples/sum_c"))

    def test_the_python_example_sums(self):
        self.check_example(*self.python("examples/sum.py"))

    def test_a_python_program_can_abort_the_job(self):
        self.built("python")
        script = ("import gridcast, time; world = gridcast.join()\n"
                  "gridcast.abort(9) if world.rank == 4 else time.sleep(999)")
        output = self.execute(BUILD / "gridcast", "run", "--grid", "2x3", "--", sys.executable,
                              "-c", script, succeeds=False, PYTHONPATH=BUILD / "python")
        self.assertIn("rank 4 called abort(9)", output)

    def test_a_c_program_has_every_collective_and_outlives_a_node(self):
        self.check_api(self.built("tests/checks_c"))

    def test_a_program_that_exits_without_freeing_leaves_and_does_not_die(self):
        output = self.on_grid(self.built("tests/forgetful_c"),
                              options=["--ranks-per-node", 2, "--no-labels"])
        self.assertEqual(output, "met\n" * 12)

    def test_a_python_programs_children_leave_the_job_alone(self):
        output = self.on_grid(*self.python("tests/bindings/children.py"), options=["--no-labels"])
        self.assertEqual(output, "passed\n" * 6)

    def test_python_ends_well_with_daemon_threads_inside_calls(self):
        for _ in range(5):
            self.execute(*self.python("tests/bindings/daemon.py"), PYTHONPATH=BUILD / "python")

    def test_a_python_program_has_every_collective_and_outlives_a_node(self):
        self.check_api(*self.python("tests/bindings/checks.py"))

    def check_interruption(self, call):
        output = self.on_grid(*self.python("tests/bindings/interrupted.py"), call)
        self.assertEqual(output.count("passed"), 6, output)

    def test_an_interrupted_python_call_takes_its_arrays_back(self):
        self.check_interruption("allreduce")

    def test_a_python_split_can_be_interrupted(self):
        self.check_interruption("split")

    def test_fortran_has_no_variable_that_threads_would_share(self):
        symbols = self.execute("nm", "-A", self.built("libgridcast_fortran.a"))
        found = re.findall(r"(\w+\.\w+)\.o:\w+ [bd] ([^.\n]+)", symbols)
        # All are in C.
        safe = [("batch_bodies.c", name) for name in ("held", "held_count", "locks_ever_taken")]  # Thread-local.
        safe += [("openmp_locks.c", "known")] * 10 + [("openmp_locks.c", "nameless")]  # Atomic, and a lock.
        safe += [("freed_memory.c", name) for name in  # Atomic, a lock, and thread-local.
                 ("watches", "watches_used", "watches_of_pages", "known", "known", "lock", "is_looking")]
        safe += [("tickets.c", "spare_counters")]  # It has a lock.
        self.assertIn(safe[-1], found)
        self.assertEqual(Counter(found) - Counter(safe), {})


if __name__ == "__main__":
    main()
