"""The loader takes an empty or relative entry of a run path for the working folder, which others may write."""
import re
from pathlib import Path

from harness import BUILD, JobTest, main


class RunPaths(JobTest):
    def check_programs_and_libraries(self, files: list[Path]) -> None:
        searched = {}
        for file in files:
            if not file.is_file() or file.is_symlink():
                continue
            with file.open("rb") as contents:
                if contents.read(4) != b"\x7fELF":
                    continue
            for path in re.findall(r"Library r(?:un)?path: \[(.*)\]", self.execute("readelf", "--dynamic", file)):
                searched[file.name] = [it for it in path.split(":") if not it.startswith(("/", "$ORIGIN"))]
        self.assertTrue(searched)
        self.assertEqual({name: entries for name, entries in searched.items() if entries}, {})

    def test_in_the_build_folder_leave_out_the_working_folder(self) -> None:
        places = "*", "libfabric/*", "python*/gridcast/*", "examples/*"
        self.check_programs_and_libraries([file for place in places for file in BUILD.glob(place)])

    def test_of_an_installation_leave_out_the_working_folder(self) -> None:
        self.execute("cmake", "--install", BUILD, "--prefix", "installed")
        self.check_programs_and_libraries(list(self.folder.glob("installed/**/*")))


if __name__ == "__main__":
    main()
