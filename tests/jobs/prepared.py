"""What the tests of the commands for --prepare have in common. Those play the model's part themselves."""
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import SOURCE, JobTest

# It logs what the command syncs and renames, and dies in place of one such change.
WATCHED = """if True:
    import os, runpy, sys
    left = iter(range(int(sys.argv.pop(1))))
    def watch(name, path_of):
        real = getattr(os, name)
        def call(*words, **more):
            if name != "fsync" and next(left, None) is None:
                os._exit(9)
            print(name, os.path.basename(path_of(*words)), file=sys.stderr)
            return real(*words, **more)
        setattr(os, name, call)
    watch("fsync", lambda file: os.readlink(f"/proc/self/fd/{file}"))
    for name in ("replace", "rename", "link"):
        watch(name, lambda old, new: new)
    del sys.argv[0]
    runpy.run_path(sys.argv[0], run_name="__main__")"""


class PreparedTest(JobTest):
    command: tuple[str, ...]  # The model's name, and the arguments.

    def setUp(self) -> None:
        super().setUp()
        self.sea = self.folder / "sea"
        self.sea.mkdir()
        self.variables = {"PREPARED_RUN": "00000000000000a1"}

    def words(self) -> list[str]:
        return [str(SOURCE / f"tools/gridcast-prepare-{self.command[0]}"), *self.command[1:]]

    def call(self, *more: str, python: tuple[str, ...] = ()) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([sys.executable, *python, *self.words(), *more], cwd=self.sea, text=True,
                              capture_output=True, env={**os.environ, **self.variables})

    def step(self) -> int:
        done = self.call()
        self.assertEqual(done.returncode, 0, done.stderr)
        return int(done.stdout)

    def assert_refuses(self, why: str, *more: str) -> None:
        before = self.contents()
        done = self.call(*more)
        self.assertEqual((done.returncode, done.stdout), (1, ""), done.stderr)
        self.assertIn(why, done.stderr)
        self.assertNotIn("Traceback", done.stderr)
        self.assertEqual(self.contents(), before)

    def assert_has_ended(self) -> None:
        done = self.call("--check-end")
        self.assertEqual(done.returncode, 0, done.stderr)

    def contents(self) -> dict[str, bytes]:
        """Of the model's files."""
        return {it.name: it.read_bytes() for it in self.sea.iterdir()
                if it.is_file() and not it.name.startswith(("prepared-for-", "."))}

    def put(self, name: str, text: str) -> None:
        (self.sea / name).write_bytes(text.encode())

    def text(self, name: str) -> str:
        return (self.sea / name).read_bytes().decode()

    def edit(self, name: str, old: str, new: str) -> None:
        self.assertIn(old, self.text(name))
        self.put(name, self.text(name).replace(old, new))

    def start_afresh(self, source: Path | None = None, copy: Callable[..., object] = shutil.copy2) -> None:
        shutil.rmtree(self.sea)
        shutil.copytree(source, self.sea, copy_function=copy) if source else self.sea.mkdir()

    def changes(self) -> list[str]:
        return self.call(python=("-c", WATCHED, "1000")).stderr.splitlines()

    def each_kill(self) -> Iterator[int]:
        """Leaves the folder as a kill of the command at each of its changes would."""
        before = shutil.copytree(self.sea, self.folder / "before")
        for count in range(1000):
            self.start_afresh(before)
            if self.call(python=("-c", WATCHED, str(count))).returncode != 9:
                return self.assertGreater(count, 3)
            yield count
