"""One custom operation gives all ranks one result, wherever it was compiled and whatever its type."""
import re
import shutil
import unittest
from pathlib import Path

from harness import BUILD, SOURCE, CannotRun, JobTest, known_issue, main, unsanitized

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
    @known_issue(
        "wrong result",
        trigger="A short allreduce has a custom operation on a padded struct, and was compiled by Clang.",
        effect="The result's padding differs between ranks, and so does a checksum of it.",
        way_round="Give the struct no padding, or compare its members.")
    def test_gives_all_ranks_the_same_bytes_under_clang(self) -> None:
        self.check_bytes(3, "clang++-16")

    def test_may_come_from_the_executable_or_from_its_library(self) -> None:
        library = self.compile("library.so", LIBRARY, "-shared", "-fPIC", "-fvisibility=hidden")
        output = self.output_of(BUILD / "gridcast", "run", "--grid", "1x2", "--", self.compile("user", USER, library))
        self.assertEqual(re.findall(r"error (\w+)", output), ["none", "none"])


if __name__ == "__main__":
    main()
