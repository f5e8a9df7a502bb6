"""No document leads nowhere, in the source tree or where it is installed."""
import re
from collections.abc import Iterable
from pathlib import Path

from processes import BUILD, SOURCE, ProcessTest, main

FOLDERS = ("audit", "benchmarks", "cmake", "docs", "examples", "include", "journal", "results",
           "src", "tests", "tools", "workloads")


def files(pattern: str) -> list[Path]:
    found = [path for folder in FOLDERS for path in (SOURCE / folder).rglob(pattern)]
    return [path for path in (*SOURCE.glob(pattern), *found)
            if path.is_file() and "__pycache__" not in path.parts]


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def links(page: Path) -> list[str]:
    return re.findall(r"\]\((?!\w+://)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))


def anchors(page: Path) -> list[str]:
    """As GitHub makes them from headings."""
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", prose(page), re.M)]


def dead_links(pages: Iterable[Path]) -> list[str]:
    dead = []
    for page in pages:
        for link in links(page):
            name, _, anchor = link.partition("#")
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                dead.append(f"{page}: {link}")
    return dead


def unlisted(index: Path, pages: Iterable[Path]) -> set[Path]:
    return set(pages) - {index} - {index.parent / link for link in links(index)}


class Links(ProcessTest):
    maxDiff = None

    def test_a_missing_file_or_heading_counts_as_dead(self) -> None:
        page = self.folder / "page.md"
        page.write_text("# It's `here`\n[a](#its-here) [b](page.md#gone) [c](gone.md)\n")
        self.assertEqual(dead_links([page]), [f"{page}: page.md#gone", f"{page}: gone.md"])

    def test_no_document_has_a_dead_link(self) -> None:
        self.assertEqual(dead_links(files("*.md")), [])

    def test_every_document_that_code_or_the_manual_names_exists(self) -> None:
        mention = re.compile(rf"(?<![\w/.-])(?:{'|'.join(FOLDERS)})/[\w/-]+\.md")
        named = [(path, name) for path in files("*") if SOURCE / "journal" not in path.parents
                 for name in mention.findall(path.read_text(errors="replace"))]
        self.assertIn((SOURCE / "README.md", "docs/api.md"), named)
        self.assertEqual([(path, name) for path, name in named if not (SOURCE / name).exists()], [])

    def test_the_readme_lists_every_page_of_the_manual(self) -> None:
        self.assertEqual(unlisted(SOURCE / "README.md", SOURCE.glob("docs/*.md")), set())

    def test_the_journals_index_lists_every_decision_and_measurement(self) -> None:
        entries = [*SOURCE.glob("journal/decisions/*.md"), *SOURCE.glob("journal/measurements/*.md")]
        self.assertEqual(unlisted(SOURCE / "journal/README.md", entries), set())


class Installed(ProcessTest):
    maxDiff = None

    def check_prefix(self, prefix: Path) -> None:
        manual = prefix / "share/doc/gridcast"
        self.assertEqual(dead_links(manual.rglob("*.md")), [],
                         "Give a path that is not installed in backticks, and not as a link.")
        self.assertIn("docs/api.md", links(manual / "README.md"))
        self.assertEqual((prefix / "share/gridcast/gridcast.sbatch").read_text(),
                         (SOURCE / "tools/gridcast.sbatch").read_text())

    def test_a_prefix_has_the_slurm_script_and_no_dead_link(self) -> None:
        self.execute("cmake", "--install", BUILD, "--prefix", self.folder / "prefix")
        self.check_prefix(self.folder / "prefix")

    def test_the_debian_package_has_the_slurm_script_and_no_dead_link(self) -> None:
        self.execute("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", self.folder)
        (package,) = self.folder.glob("*.deb")
        self.execute("dpkg-deb", "--extract", package, "root")
        self.check_prefix(self.folder / "root/usr")


if __name__ == "__main__":
    main()
