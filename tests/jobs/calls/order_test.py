"""A communicator's calls complete in the order of their issue, even those that never reach the node."""
from harness import JobTest, main


class Order(JobTest):
    def test_a_call_after_an_eviction_does_not_overtake_one_that_is_still_open(self):
        for rank, ranks_per_node in (0, 1), (1, 2):
            job = self.ranks([self.program("evicted_in_order"), rank], "2x2", ranks_per_node=ranks_per_node).start()
            self.assertTrue(job[rank].says("returned"), job.output())
            self.assertNotIn("WRONG", job.output())


if __name__ == "__main__":
    main()
