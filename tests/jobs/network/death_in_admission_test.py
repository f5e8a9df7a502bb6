"""A process that is killed is noticed at once, even by the map that admits it."""
from harness import PATIENCE, CannotRun, JobTest, main, within


class DeathInAdmission(JobTest):
    def test_is_not_taken_for_silence(self):
        job = self.ranks([self.program("endless_barriers")], "1x3", evict_silent="off").start()
        job.must_say(range(3), "succeeded")
        job[1].end()

        def successes():
            return job[0].output().count("succeeded on 2")

        for _ in range(6):
            before = successes()
            self.assertTrue(within(PATIENCE, lambda: successes() > before + 5), job.output()[-2000:])
            job.start([1], variables={"GRIDCAST_STRIKE": "kill:accepted:1"})
            if job[1].exit_code() is None:
                raise CannotRun("the node that came back did not reach its point")


if __name__ == "__main__":
    main()
