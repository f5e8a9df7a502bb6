"""Each allocation fails in turn, in a program that catches the exception and goes on. The rank may
die, but no sum is wrong and nobody hangs."""
import itertools

from harness import CannotRun, JobTest, main, unsanitized

LEADER, LOCAL_RANK = 2, 3
OTHER_NODES = (0, 1, 4, 5)


@unsanitized  # They have an operator new of their own.
class FailingAllocations(JobTest):
    variables = {}

    def run_with_failure(self, scene, victim, number):
        """Returns whether the victim made that many allocations."""
        (self.folder / "died").unlink(missing_ok=True)
        job = self.ranks([self.program("failing_allocation"), scene, victim, number], "1x3",
                         ranks_per_node=2, suspicion_timeout="60s").start(variables=self.variables)
        done = job.all_say(OTHER_NODES, "done") and all(job[rank].exit_code() is not None for rank in range(6))
        story = f"allocation {number} of rank {victim}:\n{job.output()}"
        self.assertNotIn("WRONG", story)
        self.assertTrue(done, story)
        return "an allocation failed" in job[victim].output()

    def sweep(self, scene):
        for victim in (LOCAL_RANK, LEADER):
            number = next(n for n in itertools.count(1) if not self.run_with_failure(scene, victim, n))
            print(f"rank {victim} made {number - 1} allocations")
            if number == 1:
                raise CannotRun("no allocation failed")

    def test_in_a_leaders_join(self):
        for number in itertools.count(1):
            job = self.ranks([self.program("failing_allocation"), "join", 0, number], "1x1", ranks_per_node=2).start()
            self.assertIsNotNone(job[0].exit_code(), f"allocation {number}:\n{job.output()}")
            job[1].end()
            self.assertNotIn("WRONG", job.output())
            if "an allocation failed" not in job[0].output():
                return self.assertIn("done", job[0].output())

    def test_in_a_blocking_call(self):
        self.sweep("blocking")

    def test_in_requests(self):
        self.sweep("requests")

    def test_in_a_split(self):
        self.sweep("split")

    def test_in_a_subgroup(self):
        self.sweep("subgroup")

    def test_in_statistics(self):
        self.sweep("statistics")

    def test_in_abandon(self):
        self.sweep("abandon")

    def test_in_rejoin_and_reopen(self):
        self.sweep("rejoin")

    def test_in_rejoin_on_a_rank_that_dies_slowly(self):
        self.variables = {"DIES_SLOWLY": "1"}
        self.sweep("rejoin")

    def test_in_c(self):
        self.sweep("c")


if __name__ == "__main__":
    main()
