"""Custom operations are exact, and are told apart, whichever compiler has built them."""
import shutil
import unittest
from pathlib import Path

from harness import BUILD, SOURCE, JobTest, main, unsanitized

COMPILERS = ["g++", *filter(shutil.which, ["clang++-16"])]


@unsanitized  # These programs lack the sanitizers' runtime.
class CompiledOperations(JobTest):
    def compile(self, compiler: str, output: str, *words: object) -> Path:
        made = self.folder / output
        made.parent.mkdir(exist_ok=True)
        self.execute(compiler, "-std=c++20", f"-I{SOURCE}/include", "-fPIC", *words, "-o", made)
        return made

    def merges(self, compiler: str, *flags: str) -> list[Path]:
        source = SOURCE / "tests/jobs/libraries/own_merge.cpp"
        return [self.compile(compiler, f"{name}/merge.o", f"-D{name}", *flags, source) for name in ("SUM", "MAXIMUM")]

    def assert_told_apart(self, *libraries: Path) -> None:
        output = self.assertEnds(self.launch("--grid", "2x2", "--", self.program("namesake_operations"), *libraries))
        for form in "struct", "lambda", "function", "wrapped":
            self.assertEqual(output.count(f"{form}: 10 mismatch\n"), 4, output)

    @unittest.skipUnless(shutil.which("clang++-16"), "it needs Clang")
    def test_a_table_that_clang_cannot_compare_is_refused_unless_it_has_a_signature(self) -> None:
        program = self.compile("clang++-16", "tables", SOURCE / "tests/jobs/programs/tables_under_clang.cpp",
                               f"-L{BUILD}", "-lgridcast", f"-Wl,-rpath,{BUILD}")
        output = self.assertEnds(self.launch("--grid", "1x2", "--", program))
        for line in ("equal floats: none", "other floats: mismatch", "padding: refused", "long doubles: refused",
                     "signed: none"):
            self.assertEqual(output.count(line), 2, output)

    def test_padded_structs_that_hold_arrays_get_the_values_of_a_plain_loop(self) -> None:
        source = SOURCE / "tests/jobs/programs/padded_structs.cpp"
        for compiler in COMPILERS:
            for level in "-O0", "-O2":
                program = self.compile(compiler, "sums", level, source, f"-L{BUILD}", "-lgridcast",
                                       f"-Wl,-rpath,{BUILD}")
                output = self.assertEnds(self.launch("--grid", "2x2", "--", program))
                self.assertEqual(output.count("exact"), 4 * 7, f"{compiler} {level}:\n{output}")

    def test_local_operations_of_one_name_in_two_source_files_mismatch(self) -> None:
        for compiler in COMPILERS:
            both = self.compile(compiler, "both.so", "-shared", *self.merges(compiler, "-c", "-O2"))
            self.assert_told_apart(both, both)

    def test_operations_that_were_compiled_without_rtti_mismatch(self) -> None:
        both = self.compile("g++", "both.so", "-shared", *self.merges("g++", "-c", "-fno-rtti"))
        self.assert_told_apart(both, both)

    def test_operations_at_one_place_in_two_libraries_of_one_name_mismatch(self) -> None:
        self.assert_told_apart(*self.merges("g++", "-shared", "-O2", "-falign-functions=64"))


if __name__ == "__main__":
    main()
