"""docs/known-issues.md lists exactly the bugs whose tests are expected to fail."""
import os
from unittest import SkipTest, mock

from harness import SOURCE, CannotRun, JobTest, known_issue, main, symptom

TOOL = SOURCE / "tools/known-issues"
MARK = 'known_issue("delay", trigger="It rains.", effect="It is late.", way_round="Wait.")'
BODY = 'symptom("late")'
OUTPUTS = "--page", "page.md", "--readme", "README.md"
ROW = "| It rains. | It is late. | Wait. |\n"


class KnownIssues(JobTest):
    def run_tool_on(self, script, succeeds=True, untested=""):
        (self.folder / "untested-issues.toml").write_text(untested)
        (self.folder / "some_test.py").write_text(script)
        (self.folder / "README.md").write_text("# Before\n\n## Known issues\n\n- Mended.\n\n## After\n")
        said = self.execute(TOOL, "--tests", self.folder, *OUTPUTS, succeeds=succeeds)
        return (self.folder / "page.md").read_text() if succeeds else said

    def test_the_page_is_what_the_marks_say(self):
        readme = (SOURCE / "README.md").read_text()
        (self.folder / "README.md").write_text(readme)
        self.execute(TOOL, *OUTPUTS)
        self.assertEqual(readme, (self.folder / "README.md").read_text(), "Run tools/known-issues.")
        self.assertEqual((SOURCE / "docs/known-issues.md").read_text(),
                         (self.folder / "page.md").read_text(), "Run tools/known-issues.")

    def test_a_mark_on_a_test_makes_a_row_under_its_heading(self):
        page = self.run_tool_on(f"class A:\n  @{MARK}\n  def test_a(self): {BODY}\n")
        self.assertIn(ROW, page.split("## Delays")[1].split("##")[0])

    def test_the_readme_has_a_line_for_every_bug_with_the_worst_first(self) -> None:
        wrong = MARK.replace("delay", "wrong result").replace("It rains.", "It [snows](sky.md). It blows.")
        self.run_tool_on(f"@{MARK}\ndef a(): {BODY}\n@{wrong}\ndef b(): {BODY}\n",
                         untested='["lost data"]\nseen = ["It hails."]\nsuspected = ["It thaws."]')
        readme = (self.folder / "README.md").read_text()
        self.assertEqual([line for line in readme.splitlines() if line.startswith(("- ", "#"))],
                         ["# Before", "## Known issues", "- It snows. It blows. It is late.", "- *No test:* It hails.",
                          "- *Suspected:* It thaws.", "- It rains. It is late.", "## After"])

    def test_a_programs_error_is_listed_under_what_it_does_and_says_whose_it_is(self) -> None:
        mark = MARK.replace('"delay"', '"wrong result", cause="program"')
        self.run_tool_on(f"@{mark}\ndef a(): {BODY}\n")
        self.assertIn("**Wrong results**\n\n- It rains. It is late. The cause is an error in the program.\n",
                      (self.folder / "README.md").read_text())

    def test_no_heading_hides_a_bug(self) -> None:
        script = f"@{MARK.replace('delay', 'limit')}\ndef a(): {BODY}\n"
        self.assertIn("must be one of", self.run_tool_on(script, succeeds=False))
        self.assertIn("must be one of", self.run_tool_on("", succeeds=False, untested='[limit]\nseen = ["It hails."]'))
        self.assertIn("must be one of", self.run_tool_on("", succeeds=False, untested='[delay]\nrare = ["It hails."]'))

    def test_tests_that_share_a_mark_make_one_row(self):
        page = self.run_tool_on(f"late = {MARK}\n@late\ndef a(): {BODY}\n@late\ndef b(): {BODY}\n")
        self.assertEqual(page.count(ROW), 1)

    def test_a_mark_that_no_test_has_is_refused(self):
        self.assertIn("some_test.py:1: no test has this mark",
                      self.run_tool_on(f"late = {MARK}\n", succeeds=False))

    def test_a_mark_with_an_unknown_heading_is_refused(self):
        script = f"@{MARK.replace('delay', 'weather')}\ndef a(): {BODY}\n"
        self.assertIn("the heading must be one of", self.run_tool_on(script, succeeds=False))

    def test_a_marked_test_without_a_symptom_is_refused(self) -> None:
        for script in (f"@{MARK}\ndef a(): pass\n", f"late = {MARK}\n@late\ndef a(): symptom('')\n"):
            self.assertIn("put `with symptom(pattern):`", self.run_tool_on(script, succeeds=False))

    def test_a_mark_that_describes_nothing_is_refused(self):
        with self.assertRaises(TypeError):
            known_issue(lambda test: None)

    def test_a_mark_excuses_only_its_own_symptom(self):
        def run_marked(test):
            known_issue("delay", trigger="", effect="", way_round="")(test)(self)

        def fail_in_symptom(message):
            with symptom("the bug"):
                self.fail(message)

        run_marked(lambda _: fail_in_symptom("here is the bug"))
        with self.assertRaisesRegex(AssertionError, "another one"):
            run_marked(lambda _: fail_in_symptom("another one"))
        with self.assertRaisesRegex(AssertionError, "the bug"):
            run_marked(lambda test: test.fail("the bug, but elsewhere"))
        with mock.patch.dict(os.environ, KNOWN_ISSUES_MUST_SHOW="1"), self.assertRaises(AssertionError):
            run_marked(lambda test: None)
        with mock.patch.dict(os.environ, KNOWN_ISSUES_MUST_SHOW=""), self.assertRaises(SkipTest):
            run_marked(lambda test: None)

        def not_set_up(_):
            raise CannotRun("no such device")

        with self.assertRaises(CannotRun):
            run_marked(not_set_up)


if __name__ == "__main__":
    main()
