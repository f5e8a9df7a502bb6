"""What passes between a node's leader and its local ranks."""
from harness import JobTest, main, unsanitized

PAIRS = ("--grid", "2x2", "--ranks-per-node", 2)


class LocalRankMemory(JobTest):
    def exec_in_broadcast(self, mode):
        job = self.ranks([self.program("local_rank_memory"), mode], "2x2", ranks_per_node=2,
                         suspicion_timeout="60s").start()
        job.must_say([0, *range(2, 8)], "called")
        (self.folder / "all-have-called").touch()
        self.assertTrue(job.all_say(range(2, 8), "ended"), job.output())
        self.assertNotIn("WRONG", job.output())
        self.assertTrue(job[1].says("the successor is untouched"), job.output())

    @unsanitized
    def test_is_not_read_after_an_exec(self):
        self.exec_in_broadcast("exec-as-root")

    @unsanitized
    def test_is_not_written_after_an_exec(self):
        self.exec_in_broadcast("exec-as-receiver")

    @unsanitized
    def test_outlasts_the_main_thread(self):
        self.assertEnds(self.launch(*PAIRS, "--", self.program("local_rank_memory"), "main-ends"))

    @unsanitized
    def test_is_lent_without_replacing_the_tracer(self):
        output = self.assertEnds(self.launch(*PAIRS, "--", self.program("local_rank_memory"), "tracer"))
        self.assertNotIn("WRONG", output)


if __name__ == "__main__":
    main()
