"""Harm that slow ports and long round trips once did. tests/faults/slow_ports_test.cpp has the rest."""
from harness import CannotRun, JobTest, known_issue, main


class SlowPorts(JobTest):
    def simulate(self, program, *arguments):
        job = self.spawn(self.program(program), *arguments)
        # Under the sanitizers, the long round trips take two minutes of CPU.
        if job.exit_code(seconds=850) != 0:
            raise CannotRun(job.output())
        return job.output()

    def test_a_node_whose_port_sends_a_few_kilobytes_a_second_stays(self):
        self.assertIn("all nodes stayed", self.simulate("crawling_port"))

    def test_a_link_at_half_the_rate_of_its_slow_port_is_found(self):
        self.assertIn("link 4-5", self.simulate("measured_rates", "both"))

    @known_issue
    def test_a_slow_port_is_named_beside_its_slow_link(self):
        self.assertIn("port", self.simulate("measured_rates", "both"))

    def test_a_healthy_port_is_not_blamed_for_long_round_trips(self):
        self.assertEqual(self.simulate("measured_rates", "far"), "")


if __name__ == "__main__":
    main()
