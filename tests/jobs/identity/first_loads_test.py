"""All ranks that load a file for the first time load the same version, however late they do."""
import shutil
import sys

from harness import SOURCE, JobTest, known_issue, main, symptom, unsanitized

APART = "--grid", "1x4"
TOGETHER = "--grid", "1x1", "--ranks-per-node", 4, "--emulate", "false"


@unsanitized
class AFirstLoad(JobTest):
    def output_of(self, case: str, *flags: object, code: int) -> str:
        self.built("python")
        (self.folder / "physics.py").write_text("GAIN = 1\n")
        (self.folder / "next-version").write_text("GAIN = 7\n")
        if case in ("library", "closed", "rebuilt"):
            shutil.copy(self.program("libgain_1.so"), self.folder / "plugin.so")
            shutil.copy(self.program("libgain_7.so"), self.folder / "next-version")
        job = self.launch(*flags, "--fail-fast", "--", sys.executable, SOURCE / "tests/jobs/python/loads_late.py", case)
        return str(self.assertEnds(job, code))

    def assert_is_refused(self, case: str, file: str) -> None:
        for flags in APART, TOGETHER:
            output = self.output_of(case, *flags, code=137)
            self.assertIn(f"different builds of `{file}`", output)
            self.assertNotRegex(output, r"the sum is \d")

    def test_of_an_edited_module_gives_no_sum(self) -> None:
        self.assert_is_refused("module", "physics")

    def test_of_a_rebuilt_library_gives_no_sum(self) -> None:
        self.assert_is_refused("library", "./plugin.so")

    def test_of_an_edited_module_ends_a_job_that_cannot_do_without_that_rank(self) -> None:
        self.assertIn("rank 3 has ended, because", self.output_of("module", *APART, "--checkpoints", "memory", code=1))

    @known_issue("wrong result",
                 trigger="Ranks open a library and close it again between two calls, and it is rebuilt before the "
                         "last has opened it.",
                 effect="The two builds are not compared, and their results are summed.",
                 way_round="Keep the library open over a call, or rebuild it only under another name.")
    def test_of_a_rebuilt_library_that_is_closed_at_once_gives_no_sum(self) -> None:
        with symptom("0 != 137"):
            self.output_of("closed", *APART, code=137)

    def test_is_judged_by_what_was_loaded_and_not_by_the_file_that_is_there_now(self) -> None:
        self.assertEqual(self.output_of("rebuilt", *APART, code=0).count("the sum is 4."), 4)

    def test_may_be_late(self) -> None:
        self.assertEqual(self.output_of("unchanged", *APART, code=0).count("the sum is 4."), 4)

    def test_may_be_of_a_module_that_each_rank_has_generated(self) -> None:
        self.assertEqual(self.output_of("generated", *APART, code=0).count("the sum is 6."), 4)

    def test_may_differ_on_purpose(self) -> None:
        self.assertEqual(self.output_of("module", *APART, "--programs-differ", code=0).count("the sum is 10."), 4)


if __name__ == "__main__":
    main()
