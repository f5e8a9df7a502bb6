"""The README lists exactly the bugs whose tests are expected to fail."""
import ast
import re
from pathlib import Path

from harness import SOURCE, CannotRun, JobTest, known_issue, main


def marked_tests():
    for script in Path(__file__).parent.glob("*_test.py"):
        for suite in ast.parse(script.read_text()).body:
            for test in suite.body if isinstance(suite, ast.ClassDef) else []:
                if "known_issue" in map(ast.unparse, getattr(test, "decorator_list", [])):
                    yield f"jobs.{suite.name}.{test.name.removeprefix('test_')}"


class KnownIssues(JobTest):
    def test_the_readme_and_the_marks_agree(self):
        section = (SOURCE / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
        issues = re.split(r"^- ", section, flags=re.M)[1:]
        listed = [re.findall(r"`(jobs\.\w+\.\w+)`", issue) for issue in issues]
        self.assertEqual([issue for issue, tests in zip(issues, listed) if not tests], [], "these name no test")
        self.assertEqual(set().union(*listed), set(marked_tests()))

    def test_a_mark_excuses_only_a_broken_promise(self):
        known_issue(lambda test: test.fail("the bug"))(self)
        with self.assertRaises(AssertionError):
            known_issue(lambda test: None)(self)

        def not_set_up(_):
            raise CannotRun("no such device")

        with self.assertRaises(CannotRun):
            known_issue(not_set_up)(self)


if __name__ == "__main__":
    main()
