"""Compiles Fortran programs as a user would, with and without optimization, and runs them as jobs.

FORTRAN_BUILD names a build of src/bindings/fortran alone, for another compiler than the main build's.
"""
import functools
import os
import re
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import BUILD, SOURCE, CannotRun, JobTest, Process

MODULE = Path(os.environ.get("FORTRAN_BUILD", BUILD)).resolve()
PROGRAMS = SOURCE / "tests/jobs/fortran"


class DoesNotCompile(CannotRun):
    """Its text is the compiler's."""


@functools.cache
def compiler() -> str:
    return str(re.findall(r"^CMAKE_Fortran_COMPILER:\w+=(.*)", (MODULE / "CMakeCache.txt").read_text(), re.M)[0])


@functools.cache
def compiler_is(family: str, oldest: int = 0, newest: int = 999) -> bool:
    """Whether it is "flang" or "gfortran", within these major versions."""
    banner = subprocess.check_output([compiler(), "--version"], text=True)
    major = re.findall(r"(\d+)\.\d+\.\d+", banner)[0]
    return family == ("flang" if "flang" in banner else "gfortran") and oldest <= int(major) <= newest


def shows_only_with(family: str, **versions: int) -> Callable[[Any], Any]:
    """Goes above a `known_issue` mark. With any other compiler, the test must pass."""

    def restrict(marked: Any) -> Any:
        @functools.wraps(marked)
        def test(self: JobTest) -> None:
            (marked if compiler_is(family, **versions) else marked.__wrapped__)(self)

        return test

    return restrict


class FortranTest(JobTest):
    def setUp(self) -> None:
        if not (MODULE / "libgridcast_fortran.a").exists():
            self.skipTest("the Fortran module is not part of this build")
        super().setUp()

    def compile(self, source: Path, level: str = "-O0", *flags: str) -> Path:
        """A program of the source tree is kept for the other tests that run it."""
        archive = MODULE / "libgridcast_fortran.a"
        home = MODULE / "fortran-programs" if source.parent != self.folder else self.folder
        home.mkdir(exist_ok=True)
        program = home / f"{source.stem}{level}{''.join(flags)}"
        is_kept = home != self.folder and program.exists()
        if is_kept and all(program.stat().st_mtime > it.stat().st_mtime for it in (source, archive)):
            return program
        unfinished = program.with_suffix(f".{os.getpid()}")
        build = self.spawn(compiler(), level, *flags, "-I", MODULE / "fortran", source, "-o", unfinished,
                           archive, BUILD / "libgridcast.so", "-pthread",
                           f"-Wl,-rpath,{BUILD},--allow-shlib-undefined")  # It may link with an older libc.
        if build.exit_code() != 0:
            raise DoesNotCompile(build.output())
        return unfinished.replace(program)

    def jobs(self, source: Path, *arguments: str, grid: str = "1x2", **flags: object) -> Iterator[Process]:
        """One for each level of optimization. `flags` are the launcher's."""
        words = [f"--{name}={value}" for name, value in {"grid": grid, **flags}.items()]
        for level in "-O0", "-O2":
            yield self.launch(*words, "--", self.compile(source, level), *arguments)

    def check(self, name: str, *arguments: str) -> None:
        """Both ranks of fortran/NAME.f90 must pass. Only a failed expectation counts as a known issue."""
        for job in self.jobs(PROGRAMS / f"{name}.f90", *arguments):
            if job.exit_code() != 0 and "FAILED: expected" not in job.output():
                raise CannotRun(job.output())
            self.assertEqual(self.assertEnds(job).count("passed"), 2)
