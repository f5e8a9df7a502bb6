"""Deaths around the commit of finish(), and what the launcher then makes of the job."""
import shutil
import signal

from harness import GRIDCAST, JobTest, main

# In memory, the program's sixth collective is finish().
PREPARED, COMMITTED = "kill:prepared:6", "kill:committed:6"
WITH_SPARES = "--grid", "2x3", "--spares", 2
WITH_RESTARTS = "--grid", "2x2", "--restarts", 2


class Finishing(JobTest):
    def finishes(self, flags: tuple[object, ...], victim: object, fate: str, machines: int = 1) -> int:
        """Returns how many processes were given a rank."""
        for marker in self.folder.glob("struck-*"):
            shutil.rmtree(marker)
        jobs = [self.launch(*flags, "--checkpoints", "memory", *(self.cluster(at, machines) if machines > 1 else ()),
                            "--", self.program("finishes"), victim, fate) for at in range(machines)]
        output = "".join(self.assertEnds(job) for job in jobs)
        self.assertIn("SIGKILL", output)
        self.assertEqual([file.read_text() for file in self.folder.glob("result-*")], 4 * ["10"], output)
        return output.count("has a rank")

    def test_a_death_before_the_commit_is_made_good(self) -> None:
        for flags in WITH_SPARES, WITH_RESTARTS:
            self.assertEqual(self.finishes(flags, 1, "kill:started:6"), 5)

    def test_a_death_in_the_commit_loses_no_result(self) -> None:
        for flags in WITH_SPARES, WITH_RESTARTS:
            self.finishes(flags, 0, PREPARED)

    def test_a_death_after_the_commit_gives_no_process_a_rank(self) -> None:
        for flags in WITH_SPARES, WITH_RESTARTS, ("--grid", "2x2"):
            self.assertEqual(self.finishes(flags, 1, COMMITTED), 4)

    def test_all_ranks_may_die_once_they_have_left(self) -> None:
        self.assertEqual(self.finishes(WITH_RESTARTS, "all", "dies"), 4)

    def test_a_machine_whose_only_rank_died_in_the_commit_hears_of_the_finish(self) -> None:
        self.assertEqual(self.finishes(("--grid", "2x2"), 3, COMMITTED, machines=4), 4)

    def test_a_named_run_has_finished_though_a_rank_then_dies(self) -> None:
        run = ("--job-name", "sea", "--checkpoint-folder", "sea", "--grid", "2x2", "--",
               self.program("finishes"), 1, "dies")
        self.assertEnds(self.spawn(GRIDCAST, "create", *run))
        output = self.assertEnds(self.spawn(GRIDCAST, "resume", *run))
        self.assertIn("run sea has finished", output)
        self.assertEqual(output.count("has a rank"), 4, output)

    def test_a_named_run_has_finished_and_gives_1_once_whenever_a_rank_then_fails(self) -> None:
        for case, (first, last) in enumerate([(0, 3), (3, 0)]):  # The codes of the two machines' scripts.
            script = (f'"$0" none none; if [ $GRIDCAST_RANK = 0 ]; then touch ends-{case}; exit {first}; fi; '
                      f'until [ -e ends-{case} ]; do sleep 0.05; done; sleep 1; exit {last}')
            runs = [("--job-name", f"sea{case}", "--checkpoint-folder", f"sea{case}-{at}", "--grid", "1x2",
                     *self.cluster(at, 2), "--attempts", 2, "--", "sh", "-c", script, self.program("finishes"))
                    for at in range(2)]
            self.assertEnds(self.spawn(GRIDCAST, "create", *runs[0]))
            for code, news, ranks in (1, "has finished, but then rank", 1), (0, "has finished", 0):
                for job in [self.spawn(GRIDCAST, "resume", *run) for run in runs]:
                    self.assertIn(news, self.assertEnds(job, code))
                    self.assertEqual(job.output().count("has a rank"), ranks, job.output())

    def test_a_code_that_a_rank_chooses_afterwards_still_fails_the_job(self) -> None:
        self.assertEnds(self.launch(*WITH_SPARES, "--checkpoints", "memory", "--",
                                    self.program("finishes"), 1, "fails"), 3)

    def test_a_crash_of_a_scripts_next_command_fails_the_job(self) -> None:
        for crash in "sh -c 'kill -SEGV $$'; exit $?", "exec sh -c 'kill -SEGV $$'":
            self.assertEnds(self.launch("--grid", "2x2", "--checkpoints", "memory", "--", "sh", "-c",
                                        f'ulimit -c 0; "$0" none none && {crash}', self.program("finishes")),
                            128 + signal.SIGSEGV)

    def test_a_death_after_the_commit_is_excused_in_a_script_too(self) -> None:
        self.assertEnds(self.launch("--grid", "2x2", "--checkpoints", "memory", "--", "sh", "-c",
                                    '"$0" 1 dies; exit $?', self.program("finishes")))

    def test_a_death_in_an_exit_handler_is_excused_in_a_script_too(self) -> None:
        self.assertEnds(self.launch("--grid", "2x2", "--checkpoints", "memory", "--", "sh", "-c",
                                    '"$0" 1 dies-in-exit; exit $?', self.program("finishes")))

    def test_a_scripts_next_program_is_another_job(self) -> None:
        job = self.launch("--grid", "2x2", "--checkpoints", "memory", "--isolation-timeout", "2s", "--", "sh", "-c",
                          '"$0" none none && exec "$0" all kill:started:5', self.program("finishes"))
        self.assertEqual(self.assertEnds(job, 137).count("has a rank"), 8)

    def test_a_finish_does_not_excuse_a_next_program_that_cannot_join(self) -> None:
        job = self.launch("--grid", "2x2", "--checkpoints", "memory", "--", "sh", "-c",
                          '"$0" none none && GRIDCAST_LATENCY=soon exec "$0" no no', self.program("finishes"))
        self.assertEnds(job, 128 + signal.SIGABRT)

    def test_a_death_between_two_programs_fails_the_job(self) -> None:
        for flags in ("--grid", "2x2"), WITH_SPARES:
            shutil.rmtree(self.folder / "struck-1", ignore_errors=True)
            job = self.launch(*flags, "--checkpoints", "memory", "--", "sh", "-c",
                              '"$0" 1 dies && exec "$0" no no', self.program("finishes"))
            self.assertEnds(job, 128 + signal.SIGKILL)

    def test_a_death_in_the_commit_of_a_second_programs_finish_changes_nothing(self) -> None:
        job = self.launch("--grid", "2x2", "--checkpoints", "memory", "--", "sh", "-c",
                          f'"$0" none none && exec "$0" 1 {COMMITTED}', self.program("finishes"))
        self.assertIn("SIGKILL", self.assertEnds(job))

    def test_a_finish_without_a_rank_does_not_excuse_its_death(self) -> None:
        program = self.program("finishes_without_checkpoints")
        self.assertEnds(self.launch("--grid", "2x2", "--", program, "before"), 128 + signal.SIGKILL)
        self.assertEnds(self.launch("--grid", "2x2", "--dead", 3, "--", program, "after"))

    def test_a_job_that_fails_fast_in_the_commit_gives_no_0_for_scripts_that_it_ends(self) -> None:
        # The victim's script ends only once the others are past finish().
        script = (f'"$0" 1 {COMMITTED} && touch "past-$GRIDCAST_RANK" && exec sleep 1000; '
                  'until [ "$(ls past-* | wc -l)" = 3 ]; do sleep 0.05; done 2>/dev/null; exit 137')
        self.assertEnds(self.launch("--grid", "2x2", "--checkpoints", "memory", "--fail-fast", "--",
                                    "sh", "-c", script, self.program("finishes")), 137)


if __name__ == "__main__":
    main()
