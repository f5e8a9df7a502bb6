"""One custom operation gives all ranks one result, wherever it was compiled and whatever its type."""
import re
import shutil
import unittest
from pathlib import Path

from harness import BUILD, SOURCE, CannotRun, JobTest, main, unsanitized

PADDED = """
#include <unistd.h>
#include <cstdio>
#include <cstring>
#include <gridcast/gridcast.hpp>
struct Totals { double sums[SUMS]; int count; };
Totals add(const Totals& a, const Totals& b) {
  Totals both;
  std::memset(&both, getpid(), sizeof both);  // For whatever the stack held.
  for (int at = 0; at < SUMS; ++at) both.sums[at] = a.sums[at] + b.sums[at];
  both.count = a.count + b.count;
  return both;
}
int main() {
  gridcast::Communicator world = gridcast::join();
  static std::array<Totals, 1> totals;
  if (!world.allreduce(totals, totals, gridcast::custom<Totals>(add))) return 1;
  std::printf("bytes ");
  for (std::byte byte : std::as_bytes(std::span(totals))) std::printf("%02x", static_cast<int>(byte));
  std::puts("");
}
"""
STAMPED = """
#include <unistd.h>
#include <cstdio>
#include <gridcast/gridcast.hpp>
int main() {
  gridcast::Communicator world = gridcast::join();
  const auto stamp = gridcast::custom<int>([](int, int) { return getpid(); });
  for (int in_batch : {0, 1}) {
    for (std::size_t count = 1; count < 1'000'000; count *= 3) {
      std::vector<int> stamps(count);
      std::optional<gridcast::Batch> batch;
      if (in_batch) batch.emplace(world.begin_batch());
      if (!world.allreduce(stamps, stamps, stamp) || (batch && !batch->end())) return 1;
      std::size_t digest = 0;
      for (int one : stamps) digest = 31 * digest + one;
      std::printf("call %d-%zu gave %zx\\n", in_batch, count, digest);
    }
  }
}
"""
LIBRARY = """
#include <gridcast/gridcast.hpp>
[[gnu::visibility("default")]] gridcast::Reduction<int> librarys() { return gridcast::custom<int>(std::plus<int>()); }
"""
USER = """
#include <gridcast/gridcast.hpp>
#include <iostream>
gridcast::Reduction<int> librarys();
int main() {
  gridcast::Communicator world = gridcast::join();
  std::array one = {1};
  const auto operation = world.rank() == 0 ? gridcast::custom<int>(std::plus<int>()) : librarys();
  std::cout << "error " << name(world.allreduce(one, one, operation).error()) << std::endl;
}
"""


@unsanitized  # These programs lack the sanitizers' runtime.
class OneOperation(JobTest):
    def output_of(self, *words: object) -> str:
        process = self.spawn(*words)
        if process.exit_code() != 0:
            raise CannotRun(process.output())
        return str(process.output())

    def compile(self, name: str, text: str, *flags: object, compiler: str = "g++") -> Path:
        made = Path(self.folder / name)
        made.with_suffix(".cpp").write_text(text)
        self.output_of(compiler, "-std=c++20", "-O2", f"-I{SOURCE}/include", made.with_suffix(".cpp"), *flags,
                       f"-L{BUILD}", "-lgridcast", f"-Wl,-rpath,{BUILD}", "-o", made)
        return made

    def check_bytes(self, sums: int, compiler: str = "g++") -> None:
        program = self.compile("padded", PADDED, f"-DSUMS={sums}", compiler=compiler)
        output = self.output_of(BUILD / "gridcast", "run", "--grid", "2x2", "--emulate=false", "--", program)
        self.assertEqual(len(set(re.findall(r"bytes (\w+)", output))), 1, output)

    def test_gives_all_ranks_the_same_bytes_of_a_short_struct(self) -> None:
        self.check_bytes(7)

    def test_gives_all_ranks_the_same_bytes_of_a_long_struct(self) -> None:
        self.check_bytes(8)

    # journal/bugs/clang-leaves-a-results-padding.md
    @unittest.skipUnless(shutil.which("clang++-16"), "it needs Clang")
    def test_gives_all_ranks_the_same_bytes_under_clang(self) -> None:
        self.check_bytes(3, "clang++-16")

    def test_gives_all_ranks_the_same_bytes_whatever_it_leaves_in_them(self) -> None:
        program = self.compile("stamped", STAMPED)
        for grid, emulate in ("2x2", "false"), ("3x5", "false"), ("4x4", "false"), ("3x3", "true"):
            output = self.output_of(BUILD / "gridcast", "run", "--grid", grid, f"--emulate={emulate}", "--", program)
            results = set(re.findall(r"call (\S+) gave (\w+)", output))
            self.assertEqual((len(dict(results)), len(results)), (26, 26), f"{grid}: {sorted(results)}")

    def test_may_come_from_the_executable_or_from_its_library(self) -> None:
        library = self.compile("library.so", LIBRARY, "-shared", "-fPIC", "-fvisibility=hidden")
        output = self.output_of(BUILD / "gridcast", "run", "--grid", "1x2", "--", self.compile("user", USER, library))
        self.assertEqual(re.findall(r"error (\w+)", output), ["none", "none"])


if __name__ == "__main__":
    main()
