"""Custom operations whose addresses lie in no file."""
import platform
import sys

from harness import BUILD, SOURCE, JobTest, known_issue, main, symptom, unsanitized

SUM = """
#include <gridcast/gridcast.h>

static gridcast_comm* world;

int join(void) { return gridcast_join(0, &world) == GRIDCAST_OK ? gridcast_rank(world) : -1; }

const char* reduce_threes(gridcast_combine combine, const char* signature) {
  int mine = 3, total = 0;
  const gridcast_call call = {GRIDCAST_ALLREDUCE, GRIDCAST_I32, GRIDCAST_CUSTOM, .input = &mine, .input_bytes = 4,
                              .output = &total, .output_bytes = 4, .combine = combine, .signature = signature};
  const gridcast_status status = gridcast_run(world, &call);
  if (status == GRIDCAST_OK) return total == 12 ? "a sum" : "no sum";
  return status == GRIDCAST_MISMATCH ? "mismatch" : status == GRIDCAST_REFUSED ? "refused" : "failed";
}
"""

NESTED = """
#include <stdio.h>

int main(void) {
  int calls = 0;
  void add(void* into, const void* from, size_t one, void* none) { *(int*)into += *(int*)from, ++calls; }
  void multiply(void* into, const void* from, size_t one, void* none) { *(int*)into *= *(int*)from, ++calls; }
  const char* first = reduce_threes(join() == 0 ? multiply : add, 0);
  printf("%s, %s\\n", first, reduce_threes(add, 0));
}
"""

NESTED_REQUEST = """
#include <stdio.h>
#include <string.h>

int main(void) {
  int weight = 1, mine = 3, total = 0;
  void add(void* into, const void* from, size_t one, void* none) { *(int*)into += weight * *(int*)from; }
  const gridcast_call call = {GRIDCAST_ALLREDUCE, GRIDCAST_I32, GRIDCAST_CUSTOM, .input = &mine, .input_bytes = 4,
                              .output = &total, .output_bytes = 4, .combine = add, .signature = "sum"};
  gridcast_request* request;
  if (join() < 0 || gridcast_start(world, &call, &request) || gridcast_wait(&request) != GRIDCAST_REFUSED) return 1;
  if (!strstr(gridcast_last_outcome()->reason, "nested function")) return 2;
  if (gridcast_start_with(world, &call, 0, GRIDCAST_BORROWS, &request) || gridcast_wait(&request)) return 3;
  printf("the sum is %d\\n", total);
}
"""

CALLBACKS = """
from ctypes import CDLL, CFUNCTYPE, POINTER, c_char_p, c_int

library = CDLL("./sum")
library.reduce_threes.restype = c_char_p
callback = CFUNCTYPE(None, POINTER(c_int), POINTER(c_int))

@callback
def add(into, operand): into[0] += operand[0]

@callback
def multiply(into, operand): into[0] *= operand[0]

first = library.reduce_threes(multiply if library.join() == 0 else add, None)
print(first.decode() + ", " + library.reduce_threes(add, b"sum").decode())
"""


@unsanitized
class RunTimeCode(JobTest):
    def check(self, source, flags, command, expected):
        (self.folder / "sum.c").write_text(source)
        self.assertEnds(self.spawn("gcc", "sum.c", *flags, "-o", "sum", "-I", SOURCE / "include", "-L", BUILD,
                                   "-lgridcast", f"-Wl,-rpath,{BUILD}"))
        output = self.assertEnds(self.launch("--grid", "2x2", "--", *command))
        self.assertEqual(output.count(expected), 4, output)

    def test_nested_functions_are_told_apart(self):
        if platform.machine() != "x86_64":
            self.skipTest("they need a signature here")
        for flags in [], ["-no-pie", "-fno-pie"], ["-fcf-protection"]:
            with self.subTest(flags):
                self.check(SUM + NESTED, flags, ["./sum"], "mismatch, a sum")

    def test_a_request_with_a_nested_function_must_say_that_it_borrows(self):
        self.check(SUM + NESTED_REQUEST, [], ["./sum"], "the sum is 12")

    def test_callbacks_of_ctypes_need_a_signature(self):
        self.check(SUM, ["-shared", "-fPIC"], [sys.executable, "-c", CALLBACKS], "refused, a sum")

    # journal/bugs/run-time-code-counts-as-one.md
    @known_issue(
        "hang or refusal",
        trigger="In C or C++, a custom operation's code was made at run time, as a `ctypes` "
                "callback is.",
        effect="It is `refused`, even if all ranks give the same one.",
        way_round="Give it a signature.")
    def test_one_that_all_ranks_give_needs_none(self):
        script = CALLBACKS.replace("multiply if library.join() == 0", "add if library.join() == 0")
        with symptom("(?s)^0 != 4 .*made at run time needs a signature"):
            self.check(SUM, ["-shared", "-fPIC"], [sys.executable, "-c", script], "a sum, a sum")


if __name__ == "__main__":
    main()
