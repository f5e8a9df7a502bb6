"""What earlier releases wrote still opens whole, and their programs still run."""

import gzip
import json
import re
import shutil
import sys
from pathlib import Path
from typing import Any

from harness import BUILD, GRIDCAST, SOURCE, JobTest, main, unsanitized

STORED = SOURCE / "tests/jobs/stored"
FIRST = "82ee616"


class EarlierTest(JobTest):
    def ask(self, *words: object) -> str:
        return self.assertEnds(self.spawn(*words))


def leaves(value: Any, path: str = "") -> dict[str, Any]:
    """The plain values of a JSON document, each by its path."""
    if not isinstance(value, dict | list):
        return {path: value}
    parts = value.items() if isinstance(value, dict) else enumerate(value)
    return {at: leaf for key, part in parts for at, leaf in leaves(part, f"{path}/{key}").items()}


class EarlierFiles(EarlierTest):
    def test_a_workload_gives_its_results_fields_bounds_and_digests(self) -> None:
        self.ask(GRIDCAST, "bench", STORED / FIRST / "workload.toml", "--simulate", "--json", "new")
        files = STORED / FIRST / "result.json", self.folder / "new"
        old, new = (leaves(json.loads(file.read_text())) for file in files)
        old_fields, new_fields = ({re.sub(r"/\d+", "", at) for at in one} for one in (old, new))
        # Only these two follow from times, and so from the schedules.
        gone = {at for at in old_fields - new_fields if not re.match("/slow_time|/bad_links", at)}
        self.assertEqual(gone, set())
        # The kill may strike any step of timestep 1.
        same = re.compile(r"/workload/|/timesteps/[023]/.*(digest|bound_seconds|live_nodes)")
        expected = {at: value for at, value in old.items() if same.match(at)}
        self.assertGreater(len(expected), 100)
        self.assertEqual({at: new.get(at) for at in expected}, expected)

    def test_a_result_makes_a_report_with_every_timestep(self) -> None:
        result = STORED / FIRST / "result.json"
        self.ask(GRIDCAST, "report", result, "-o", "page.html")
        page = (self.folder / "page.html").read_text()
        shown = json.loads(re.findall(r'id="data">(.*?)</script>', page, re.S)[0])[0]
        stored = json.loads(result.read_text())
        self.assertEqual(
            [(step["seconds"], step["bound"]) for step in shown["timesteps"]],
            [(step["seconds"], step["bound_seconds"]) for step in stored["timesteps"]],
        )
        self.assertEqual(len(shown["steps"]), 10)
        self.assertIn("pause node 2", str(shown["timesteps"][0]["causes"]))

    def test_settings_shape_the_job_as_they_did(self) -> None:
        job = self.launch(
            "--settings", STORED / FIRST / "settings.toml", "--", self.built("examples/sum_c")
        )
        self.assertIn("[0] 10 ranks sum to 55\n", self.assertEnds(job))

    def test_recordings_give_the_same_story_and_trace(self) -> None:
        for folder in STORED / FIRST, STORED / "0be8b8c2":
            story = self.ask(GRIDCAST, "story", folder / "state")
            self.assertEqual(story, (folder / "story.txt").read_text())
            self.ask(GRIDCAST, "trace", folder / "state", "-o", "trace.json")
            self.assertEqual(
                json.loads((self.folder / "trace.json").read_text()),
                json.loads(gzip.decompress((folder / "trace.json.gz").read_bytes())),
            )


class AnUpgradeAtACheckpoint(EarlierTest):
    def take_disks(self, release: str, *flags: object, lost: str = "none") -> None:
        ignored = shutil.ignore_patterns(lost)
        shutil.copytree(STORED / release, self.folder, dirs_exist_ok=True, ignore=ignored)
        (self.folder / "ocean_model").symlink_to(self.built("examples/ocean_model"))
        self.flags = ("--job-name", "sea", "--grid", "3x2", *flags)

    def on_machines(self, steps: int, *words: str, machines: int = 3) -> str:
        launchers = [
            self.spawn(
                *(GRIDCAST, *words, *self.flags, *self.cluster(at, 3)),
                *("--checkpoint-folder", f"disk-{at}", "--", "./ocean_model", "sea", steps, 6),
            )
            for at in range(machines)
        ]
        return "".join(self.assertEnds(launcher) for launcher in launchers)

    def check_named_run(self) -> None:
        output = self.on_machines(300, "resume")
        self.assertIn("attempt 2 of run sea begins", output)
        self.assertIn("starting from step 25\n", output)
        self.assertIn("bits 421095e4bba56b6f", output)  # Those of that release, undisturbed.
        self.assertNotIn("starting", self.on_machines(300, "resume"))

    def test_a_named_run_ends_with_the_earlier_releases_bits(self) -> None:
        self.take_disks("0be8b8c2", "--spares", 1, "--ranks-per-node", 1)
        self.check_named_run()

    def test_a_named_run_ends_with_those_bits_though_a_disk_is_lost(self) -> None:
        self.take_disks("0be8b8c2", "--spares", 1, "--ranks-per-node", 1, lost="disk-0")
        self.check_named_run()

    def test_a_run_from_before_names_goes_on_and_can_be_named(self) -> None:
        self.take_disks("125991f3", "--spares", 2)
        self.assertIn("bits 19341860b0c0a6c4", self.on_machines(25, "run", "--checkpoints", "disk"))
        self.on_machines(50, "create", "--from-checkpoint", machines=2)  # The third has only spares.
        output = self.on_machines(50, "resume")
        self.assertIn("starting from step 25\n", output)
        self.assertIn("run sea has finished", output)


class EarlierPrograms(EarlierTest):
    """Their sources come from the repository's history."""

    def setUp(self) -> None:
        super().setUp()
        paths = "examples", "include", "tests/bindings"
        archive = self.folder / "old.tar"
        if self.spawn("env", "git", "-C", SOURCE, "archive", "-o", archive, FIRST, *paths).exit_code():
            self.skipTest("it needs git, and the whole history")
        self.ask("tar", "xf", archive)

    def compile(self, compiler: str, headers: Path, *files: object) -> Path:
        libraries = f"-L{BUILD}", "-lgridcast", f"-Wl,-rpath,{BUILD}"
        self.ask(*compiler.split(), f"-I{headers}", *files, *libraries, "-o", "program")
        return self.folder / "program"

    def check_sum(self, *command: object) -> None:
        output = self.assertEnds(self.launch("--grid", "2x3", "--", *command))
        self.assertEqual(output, "[0] 6 ranks sum to 21\n")

    def check_every_call_through_a_death(self, *command: object) -> None:
        output = self.assertEnds(self.launch("--grid", "2x3", "--restarts", 1, "--", *command))
        self.assertEqual(output.count("passed"), 6, output)

    @unsanitized
    def test_c_needs_no_compiling_again(self) -> None:
        headers = self.folder / "include"
        self.check_sum(self.compile("cc", headers, "examples/sum.c"))
        source = self.folder / "tests/bindings/checks.c"
        # The first is the one break, of which the next test hears. The second was no operation.
        text = source.read_text().replace("  a_request_runs_an_operation_of_our_own();", "")
        source.write_text(text.replace("(gridcast_op)5", "(gridcast_op)99"))
        self.check_every_call_through_a_death(self.compile("cc", headers, source))

    @unsanitized
    def test_a_c_request_that_borrows_a_context_is_told_what_to_write(self) -> None:
        program = self.compile("cc", self.folder / "include", "tests/bindings/checks.c")
        output = self.assertEnds(self.launch("--grid", "2x3", "--", program), 1)
        self.assertIn("give gridcast_start_with() the size of the context", output)

    @unsanitized
    def test_python(self) -> None:
        self.built("python")
        self.check_sum(sys.executable, "examples/sum.py")
        self.check_every_call_through_a_death(sys.executable, "tests/bindings/checks.py")

    @unsanitized
    def test_fortran(self) -> None:
        library = self.built("libgridcast_fortran.a")
        self.check_sum(self.compile("gfortran", BUILD / "fortran", "examples/sum.f90", library))

    @unsanitized
    def test_the_ocean_in_cpp_keeps_its_bits_through_a_death(self) -> None:
        self.built("examples/ocean_model")
        sources = self.folder.glob("examples/ocean/*.cpp")
        ocean = self.compile("c++ -std=c++20", SOURCE / "include", *sources)
        once = '[ $GRIDCAST_RANK = 1 ] && mkdir struck 2>/dev/null && export $0; exec "$@"'
        calm, rough = (
            self.assertEnds(self.launch("--grid", "2x2", "--restarts", 1, "--", *words, 50, 6))
            for words in (
                (ocean, "calm"),
                ("sh", "-c", once, "GRIDCAST_STRIKE=kill:prepared:180", ocean, "rough"),
            )
        )
        self.assertIn("starting from step 25", rough)
        self.assertIn(re.findall(r"step 50: .*", calm)[0], rough)


if __name__ == "__main__":
    main()
