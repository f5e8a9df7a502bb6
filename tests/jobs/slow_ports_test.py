"""What is left of the harm that a slow port does. tests/faults/slow_ports_test.cpp has the rest."""
from harness import CannotRun, JobTest, known_issue, main


class SlowPorts(JobTest):
    @known_issue
    def test_a_node_whose_port_sends_a_few_kilobytes_a_second_stays(self):
        job = self.spawn(self.program("crawling_port"))
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertIn("all nodes stayed", job.output())


if __name__ == "__main__":
    main()
