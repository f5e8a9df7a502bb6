"""After a stop at a checkpoint or a move, no timestep is done again. So each rank must get to close its files."""
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


class OutputAtAStop(JobTest):
    def check(self, *command: object) -> str:
        job = self.launch("--grid", "1x3", "--ranks-per-node", 2, "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--stop-signal", "USR1", "--", *command)
        if job.exit_code() != 75:
            raise CannotRun(job.output())
        diaries = [(self.folder / f"diary-{rank}").read_text() for rank in range(6)]
        self.assertEqual(diaries, 6 * ["step 1\n"], job.output())
        return str(job.output())

    def check_python(self, thread: str) -> None:
        self.built("python")
        output = self.check(sys.executable, SOURCE / "tests/jobs/python/stops_with_a_diary.py", thread)
        self.assertEqual(output.count("tidied up"), 6, output)

    @unsanitized
    def test_python_closes_its_files_and_runs_its_exit_handlers(self) -> None:
        self.check_python("main")

    @unsanitized
    def test_python_ends_even_if_another_thread_than_the_main_one_saves(self) -> None:
        self.check_python("thread")

    def test_open_requests_kill_no_rank(self) -> None:
        self.assertNotIn("dies", self.check(self.program("stops_with_a_diary"), "requests"))

    def test_a_cpp_program_can_flush_a_local_stream(self) -> None:
        self.check(self.program("stops_with_a_diary"), "tidies")

    # journal/bugs/stop-destroys-no-local-stream.md
    def test_a_local_stream_is_flushed_unasked(self) -> None:
        self.check(self.program("stops_with_a_diary"), "local")


class OutputAfterAMove(JobTest):
    def check(self, first: int) -> None:
        job = self.launch("--grid", "2x2", "--ranks-per-node", 2, "--spares", 1, "--restarts", 1,
                          "--checkpoints", "memory", "--", self.program("ends_after_a_move"), first)
        self.assertIn("still here, and moved", self.assertEnds(job))

    def test_a_rank_outlives_its_nodes_leader(self) -> None:
        self.check(first=2)

    def test_a_leader_outlives_another_rank_of_its_node(self) -> None:
        self.check(first=3)


if __name__ == "__main__":
    main()
