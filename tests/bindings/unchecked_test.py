"""A failure that a program ignores is a compiler warning, and then a line in the log."""
import re
import sys

from processes import BUILD, SOURCE, ProcessTest, main

HERE = SOURCE / "tests/bindings"
SPLIT = "(split) failed"


class Warnings(ProcessTest):
    def check(self, compiler, name):
        output = self.execute(*compiler.split(), f"-I{SOURCE}/include", "-c", HERE / name)
        lines = (HERE / name).read_text().splitlines()
        marked = {at for at, line in enumerate(lines, 1) if re.search(r"/[/*] warning", line)}
        warned = re.findall(rf"{name}:(\d+):\d+: warning: .*-Wunused-(?:result|value)", output)
        self.assertEqual(set(map(int, warned)), marked, output)

    def test_cpp_warns_of_an_ignored_outcome_request_or_split(self):
        self.check("c++ -std=c++20", "careless.cpp")

    def test_c_warns_of_an_ignored_status(self):
        self.check("cc -std=c99", "careless.c")

    def test_every_c_function_that_gives_a_status_is_marked(self):
        header = (SOURCE / "include/gridcast/gridcast.h").read_text()
        self.assertEqual(re.findall(r"^gridcast_status \w+\(", header, re.M), [])


class Log(ProcessTest):
    def logged(self, *command, **variables):
        """By rank, what each line is about. Rank 1 is its node's second."""
        output = self.execute(BUILD / "gridcast", "run", "--grid", "1x1", "--ranks-per-node", 2,
                              "--", *command, PYTHONPATH=BUILD / "python", **variables)
        lines = re.findall(r"warning.*rank (\d) never checked .*?(dropped.*|seen.*|\(split\) failed)",
                           output)
        return [sorted(what for who, what in lines if who == rank) for rank in "01"]

    def check(self, command, *expected):
        self.assertEqual(self.logged(*command), [sorted(expected)] * 2)

    def test_cpp_logs_each_failure_that_nobody_looked_at_once(self):
        self.check([self.built("tests/careless_cpp")], "dropped call", "dropped request", SPLIT,
                   "dropped wait", "dropped but for its members", "dropped at exit")

    def test_c_logs_each_failure_whose_outcome_nobody_fetched(self):
        self.check([self.built("tests/careless_c")], "dropped call", "dropped wait", SPLIT)

    def test_python_logs_a_request_that_nobody_waited_for(self):
        self.built("python")
        self.check([sys.executable, "-c", """if True:
            import contextlib, gridcast
            world = gridcast.join()
            request = world.barrier(dropped=1, wait=False)
            with contextlib.suppress(gridcast.Refused):
                world.barrier(seen=1)
            del request"""], "dropped'")

    def test_a_loop_of_ignored_failures_does_not_flood_the_log(self):
        self.built("python")
        lines = self.logged(sys.executable, "-c", """if True:
            import gridcast
            world = gridcast.join()
            requests = [world.barrier(dropped=1, wait=False) for _ in range(600)]
            world.barrier()""")
        self.assertEqual(list(map(len, lines)), [100 + len([128, 256, 512])] * 2)

    def test_the_log_setting_silences_it(self):
        self.assertEqual(self.logged(self.built("tests/careless_c"), GRIDCAST_LOG="off"), [[], []])


if __name__ == "__main__":
    main()
