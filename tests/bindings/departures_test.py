"""A rank that fails has died, whatever its destructors do on the way. One that ends well has left."""
import sys

from processes import BUILD, SOURCE, ProcessTest, main


class Departures(ProcessTest):
    def launch(self, *command, ranks_per_node=1):
        return self.start(BUILD / "gridcast", "run", "--grid", "2x3", "--no-labels",
                          "--ranks-per-node", ranks_per_node, "--", *command,
                          PYTHONPATH=BUILD / "python")

    def cpp(self, how):
        return self.built("tests/quitter_cpp"), how

    def python(self, how):
        self.built("python")
        return sys.executable, SOURCE / "tests/bindings/quitter.py", how

    def check_death(self, *command, code=3, ranks_per_node=1):
        job = self.launch(*command, ranks_per_node=ranks_per_node)
        output = self.finish(job, succeeds=False)
        survivors = 5 * ranks_per_node
        self.assertEqual(output.count(f"{survivors} met\n"), survivors, output)
        self.assertNotIn("different call", output)
        self.assertRegex(output, f"first, rank {6 * ranks_per_node - 1} .* with code {code}")
        self.assertEqual(job.returncode, code)
        return output

    def check_death_before_exit(self, *command):
        job = self.launch(*command)
        self.assertEqual([job.stdout.readline() for _ in range(5)], ["5 met\n"] * 5)

    def test_returning_a_failure_from_main_is_a_death(self):
        self.check_death(*self.cpp("return"))

    def test_a_cpp_exception_is_a_death(self):
        self.check_death(*self.cpp("throw"))

    def test_a_further_rank_is_blamed_and_not_the_rank_that_its_death_ends(self):
        self.check_death(*self.cpp("throw"), ranks_per_node=2)

    def test_freeing_and_then_failing_is_a_death_in_c(self):
        self.check_death(self.built("tests/quitter_c"))

    def test_freeing_an_open_request_ends_the_incarnation_and_says_so(self):
        self.assertIn("rank 5 destroyed the open request of collective 0 (barrier) of world/later",
                      self.check_death(self.built("tests/quitter_c"), "with-a-request"))

    def test_a_fortran_request_that_goes_out_of_scope_open_stops_the_program_and_says_so(self):
        job = self.launch(self.built("endings/ending_fortran"), "return", "local", 0)
        self.assertIn("a request went out of scope", self.finish(job, succeeds=False))

    def test_a_rank_with_no_memory_for_an_outcome_dies_and_does_not_lose_it(self):
        for number in range(1, 100):
            output = self.execute(self.built("tests/short_of_memory_cpp"), number, succeeds=None)
            self.assertRegex(output, r"\A(none failed|one failed|terminate called)")
            if "none failed" in output:
                return self.assertGreater(number, 2)
        self.fail("the allocations never end")

    def test_a_python_exception_is_a_death(self):
        self.check_death(*self.python("raise"), code=1)
        self.check_death(*self.python("raise-in-with"), code=1)

    def test_a_python_exception_is_a_death_if_the_interpreter_is_slow_to_end(self):
        self.check_death(*self.python("raise-slowly"), code=1)

    def test_a_failing_sys_exit_is_a_death(self):
        self.check_death(*self.python("exit"))
        self.check_death(*self.python("exit-in-with"))

    def test_a_rank_dies_of_a_cpp_exception_that_its_process_outlives(self):
        self.check_death_before_exit(*self.cpp("throw-and-go-on"))

    def test_a_rank_dies_of_a_python_exception_that_its_process_outlives(self):
        self.check_death_before_exit(*self.python("raise-in-with-and-go-on"))

    def check_exit_with_a_call_open(self, how, layouts=(1, 2)):
        for ranks_per_node in layouts:
            with self.subTest(ranks_per_node=ranks_per_node):
                job = self.launch(self.built("tests/exiter_cpp"), how, ranks_per_node=ranks_per_node)
                output = self.finish(job, succeeds=False)
                survivors = 5 * ranks_per_node
                self.assertEqual(output.count(f"a right sum of {survivors}\n"), survivors, output)
                self.assertIn("destroyed", output)
                self.assertEqual(job.returncode, 3, output)

    def test_exit_halts_the_node_before_it_destroys_a_requests_buffer(self):
        self.check_exit_with_a_call_open("request")

    def test_exit_halts_the_node_before_it_destroys_another_threads_buffer(self):
        self.check_exit_with_a_call_open("thread")

    def test_a_signal_handler_can_exit_during_a_call(self):
        self.check_exit_with_a_call_open("signal")

    def test_a_destructor_that_waits_for_a_halted_node_does_not_hang(self):
        self.check_exit_with_a_call_open("static-request")

    def test_a_custom_operation_can_exit(self):
        self.check_exit_with_a_call_open("operation", layouts=(1,))  # A node leader runs it.

    def test_without_the_exit_hook_a_rank_that_exits_with_a_call_open_still_dies(self):
        job = self.launch("env", "GRIDCAST_EXIT_HOOK=off", self.built("endings/ending_c"),
                          "exit_handler", "static", 0)
        self.assertIn("dies, because it exits with a call open", self.finish(job, succeeds=None))

    def test_a_process_that_has_left_can_join_again(self):
        self.assertEqual(self.finish(self.launch(*self.cpp("twice"))), "6 met\n" * 12)

    def test_a_forked_worker_leaves_without_an_exit_handler(self):
        job = self.launch(*self.cpp("as-forked-worker"), ranks_per_node=2)
        self.assertEqual(self.finish(job), "12 met\n" * 12)


if __name__ == "__main__":
    main()
