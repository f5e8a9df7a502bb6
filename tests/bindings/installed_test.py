"""Gridcast as a user gets it: installed or unpacked somewhere, with no build tree in sight."""
import re
import sys

from processes import BUILD, SOURCE, ProcessTest, main


class Installed(ProcessTest):
    def install(self):
        self.execute("cmake", "--install", BUILD, "--prefix", "first place")
        return (self.folder / "first place").rename(self.folder / "moved")

    def check_sum(self, prefix, *command, **variables):
        output = self.execute(prefix / "bin/gridcast", "run", "--grid", "1x2", "--", *command,
                              **variables)
        self.assertEqual(output, "[0] 2 ranks sum to 3\n")

    def test_the_examples_build_with_the_cmake_package(self):
        prefix = self.install()
        self.execute("cmake", "-G", "Ninja", "-S", prefix / "share/doc/gridcast/examples", "-B",
                     "made", f"-DCMAKE_PREFIX_PATH={prefix}")
        self.execute("cmake", "--build", "made")
        for example in (BUILD / "examples").glob("sum_*"):
            self.check_sum(prefix, self.folder / "made" / example.name)

    def test_the_examples_build_with_pkg_config(self):
        prefix = self.install()
        folder = next(prefix.glob("**/pkgconfig"))
        for compiler, source, package in [
            ("cc -std=c99 -pedantic -Wall -Werror", "sum.c", "gridcast"),
            ("c++ -std=c++20 -Wall -Werror", "sum.cpp", "gridcast"),
            ("gfortran -std=f2018", "sum.f90", "gridcast-fortran"),
        ]:
            if not (folder / f"{package}.pc").exists():
                continue
            flags = self.execute("pkg-config", "--cflags", "--libs", package,
                                 PKG_CONFIG_PATH=folder)
            self.execute(*compiler.split(), SOURCE / "examples" / source, *flags.split())
            self.check_sum(prefix, self.folder / "a.out", LD_LIBRARY_PATH=folder.parent)

    def test_the_debian_package_holds_a_working_python_package(self):
        self.built("python")
        self.execute("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", self.folder)
        self.execute("dpkg-deb", "--extract", *self.folder.glob("gridcast_*.deb"), "root")
        prefix = self.folder / "root/usr"
        self.check_sum(prefix, sys.executable, SOURCE / "examples/sum.py",
                       PYTHONPATH=prefix / "lib/python3/dist-packages")
        if (BUILD / "tests/provider_scenes").exists():
            self.execute(prefix / "bin/gridcast", "run", "--mpi", "openmpi", "--grid", "1x2", "--",
                         BUILD / "tests/provider_scenes", "communicators")

    def test_pip_installs_the_package_and_the_command(self):
        self.built("python")
        self.execute(sys.executable, "-m", "pip", "install", "--no-index", "--no-deps", "--target",
                     "there", "--config-settings", f"build={BUILD}", SOURCE,
                     PYTHONDONTWRITEBYTECODE="1")
        self.check_sum(self.folder / "there", sys.executable, SOURCE / "examples/sum.py",
                       PYTHONPATH=self.folder / "there")

    def test_a_virtual_environment_has_the_main_job_and_builds_the_ocean(self) -> None:
        self.built("python")
        self.built("examples/ocean_model")
        prefix = self.folder / "environment"
        self.execute(sys.executable, "-m", "venv", "--without-pip", "--system-site-packages", prefix)
        self.execute(prefix / "bin/python", "-m", "pip", "install", "--no-index", "--config-settings",
                     f"build={BUILD}", SOURCE, PYTHONDONTWRITEBYTECODE="1")
        command, documents = prefix / "bin/gridcast", prefix / "share/doc/gridcast"
        self.check_sum(prefix, prefix / "bin/python", documents / "examples/sum.py")
        self.execute(command, "bench", documents / "workloads/stratus-forge.toml", "--grid", "2x2",
                     "--scale", 1000, "--timesteps", 1, "--simulate")
        self.execute("cmake", "-G", "Ninja", "-S", documents / "examples", "-B", "made",
                     f"-DCMAKE_PREFIX_PATH={prefix}")
        self.execute("cmake", "--build", "made", "--target", "ocean_model")
        self.assertIn("step 5: variance",
                      self.execute(command, "run", "--grid", "2x2", "--", "made/ocean_model", "sea", 5, 8))


class Exports(ProcessTest):
    def exported(self, library):
        return self.execute("nm", "--dynamic", "--defined-only", "--demangle",
                            "--format=just-symbols", self.built(library)).splitlines()

    def test_the_library_exports_all_of_the_c_api(self):
        header = (SOURCE / "include/gridcast/gridcast.h").read_text()
        self.assertEqual({name for name in self.exported("libgridcast.so") if "::" not in name},
                         set(re.findall(r"^\w.* (gridcast_\w+)\(", header, re.M)))

    def test_the_library_exports_no_cpp_but_its_api(self):
        public = (r"(typeinfo for |typeinfo name for |vtable for )?gridcast::"
                  r"(Communicator::|Batch::|Outcome::|Request::|JoinError|join\(|abort\(|name\(|operator<<"
                  r"|signature_of\b|preview\(|without_nodes\b|try_within_node\b|compared_run\b|Standby::"
                  r"|compare_builds\("
                  r"|expect_exit\b|note_module\b|StoredCheckpoint::"
                  r"|wait_alone_for\b|MessageQueue::)")
        self.assertEqual([name for name in self.exported("libgridcast.so")
                          if "::" in name and not re.match(public, name)], [])

    def test_the_library_never_moves_the_programs_break(self):
        needed = self.execute("nm", "--dynamic", "--undefined-only", self.built("libgridcast.so"))
        self.assertNotRegex(needed, r"\bs?brk\b")

    def test_the_drop_ins_export_only_mpi(self):
        hosts_own = {"openmpi": ["ompi_attr_delete_all", "ompi_op_set_cxx_callback"],
                     "mpich": ["MPII_Keyval_set_proxy", "ucp_disconnect_nb", "ucp_worker_create", "ucp_worker_destroy",
                               "ucp_worker_progress"]}
        for host, expected in hosts_own.items():
            names = self.exported(f"libgridcast_{host}.so")
            self.assertEqual(sorted(name for name in names if not re.match("P?MPI_|mpi_", name)),
                             sorted([*expected, "gridcast_mends_this_call"]))  # For the provider.


if __name__ == "__main__":
    main()
