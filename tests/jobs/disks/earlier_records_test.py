"""Records from before 0.4.0 say neither which names have changed, nor whether the grid wraps."""
import shutil

from harness import GRIDCAST, SOURCE, JobTest, Process, known_issue, main, symptom

RIGHT = f"the heat is {3 * 0x11 + 6 * 0x101:x}\n"
MESH = "--wrap", "false"


class AnEarlierRecord(JobTest):
    def take(self, name: str) -> None:
        shutil.copytree(SOURCE / "tests/jobs/stored/05d548f0" / name, self.folder, dirs_exist_ok=True)
        (self.folder / "model").symlink_to(self.program("regroups_once"))

    def job(self, *flags: object, words: tuple[object, ...] = (9,)) -> Process:
        return self.launch("--grid", "2x2", "--checkpoints", "disk", "--checkpoint-folder", "disk", *flags,
                           "--", "./model", *words)

    def named(self, *words: object) -> Process:
        return self.spawn(GRIDCAST, *words, "--job-name", "sea", "--grid", "2x2", "--checkpoint-folder", "disk",
                          "--", "./model", 9)

    def test_reopens_no_teams_of_the_runs_beginning(self) -> None:
        self.take("regrouped")
        self.assertIn(RIGHT, self.assertEnds(self.job()))

    def test_does_not_even_after_a_job_that_saved_nothing(self) -> None:
        self.take("regrouped")
        self.assertEnds(self.job(words=(5,)))
        self.assertIn(RIGHT, self.assertEnds(self.job()))

    def test_closes_no_handle_that_the_program_keeps(self) -> None:
        self.take("regrouped")
        self.assertEnds(self.job(words=(9, "keeps")))

    def test_of_a_torus_is_refused_on_a_mesh(self) -> None:
        self.take("regrouped")
        self.assertIn("counts as a torus's", self.assertEnds(self.job(*MESH), 1))

    def test_of_a_mesh_needs_any_grid_for_one_start(self) -> None:
        self.take("mesh")
        self.assertEnds(self.job(*MESH, "--any-grid", words=(7,)))
        self.assertIn(RIGHT, self.assertEnds(self.job(*MESH)))

    def test_of_a_named_run_has_that_runs_wrap(self) -> None:
        self.take("named-mesh")
        self.assertIn("counts as a mesh's", self.assertEnds(self.named("create", "--from-checkpoint"), 2))
        self.assertEnds(self.named("create", "--from-checkpoint", *MESH))
        self.assertIn(RIGHT, self.assertEnds(self.named("resume", *MESH)))

    @known_issue("wrong result",
                 trigger="A mesh's checkpoint from before 0.4.0, of a run with no name, is restored on a torus.",
                 effect="It is not refused, though halos have other neighbours. Nothing tells it from a torus's.",
                 way_round="Give the job the `wrap` that it had.")
    def test_of_a_mesh_is_refused_on_a_torus(self) -> None:
        self.take("mesh")
        with symptom("0 != 1"):
            self.assertEnds(self.job(), 1)


if __name__ == "__main__":
    main()
