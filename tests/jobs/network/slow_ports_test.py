"""Harm that slow ports and long round trips once did. tests/faults/slow_ports_test.cpp has the rest."""
from harness import BUILD, GRIDCAST, SOURCE, CannotRun, JobTest, known_issue, main, symptom


class SlowPorts(JobTest):
    def simulate(self, program, *arguments):
        job = self.spawn(self.program(program), *arguments)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return job.output()

    def test_a_node_whose_port_sends_a_few_kilobytes_a_second_stays(self):
        self.assertIn("all nodes stayed", self.simulate("crawling_port"))

    # journal/bugs/node-behind-a-slow-port-is-evicted.md
    @known_issue(
        "lost job or node",
        trigger="With emulation off, a node's port carries 10 kB/s or less.",
        effect="The node is evicted, though the port loses nothing.",
        way_round="Mend the port, and rejoin.")
    def test_a_node_behind_such_a_port_stays_over_real_tcp(self):
        card = "ip link add name hub type bridge && tc qdisc add dev hub root tbf rate 1mbit burst 32k limit 1m"
        if self.spawn("sh", "-c", f"unshare -rnmpf --mount-proc sh -c '{card}'").exit_code() != 0:
            self.skipTest("this needs network namespaces")
        job = self.spawn(SOURCE / "tools/slow-host", 9, "3x3", "40mbit", "40kbit", "--emulate", "off",
                         "--bandwidth", "40Mbit/s", "--", BUILD / "tests/steady_model", 300000,
                         variables={"GRIDCAST": str(GRIDCAST), "GRIDCAST_LOG": "info"})
        job.must_say("timestep 0 ")
        with symptom("the node was left out"):
            self.assertFalse(job.says("has 8 nodes", seconds=120), "the node was left out")

    def test_a_link_at_half_the_rate_of_its_slow_port_is_found(self):
        self.assertIn("link 4-5", self.simulate("measured_rates", "both"))

    def test_a_slow_port_is_named_beside_its_slow_link(self):
        self.assertIn("port", self.simulate("measured_rates", "both"))

    def test_so_is_one_that_carries_50_kilobytes_a_second(self):
        self.assertIn("was named", self.simulate("hidden_port", "crawling"))

    def test_so_is_one_that_sends_little_while_the_job_fills_it_inward(self):
        self.assertIn("was named", self.simulate("hidden_port", "outward"))

    # journal/bugs/slow-port-gets-healthy-ones-blamed.md
    @known_issue(
        "wrong report",
        trigger="With emulation off, a port sends at half its rate while the job keeps filling it inward.",
        effect="In about one job of three the port is not named.",
        way_round="Run `gridcast check`.")
    def test_so_is_such_a_port_whenever_it_slows_down(self):
        with symptom("'was named' not found in 'it went unnoticed"):
            self.assertIn("was named", self.simulate("hidden_port", "outward", "later"))

    # journal/bugs/slow-port-gets-healthy-ones-blamed.md
    @known_issue(
        "wrong report",
        trigger="With emulation off, a port is at 48 to 60% with a wrong `bandwidth`, or under about 30 kB/s.",
        effect="The port is not named.",
        way_round="Run `gridcast check`.")
    def test_so_is_one_at_55_percent_under_a_wrong_bandwidth(self):
        with symptom("'was named' not found in 'it went unnoticed"):
            self.assertIn("was named", self.simulate("hidden_port", "near"))

    # journal/bugs/slow-port-gets-healthy-ones-blamed.md
    def test_a_link_that_yields_to_the_train_round_it_is_not_blamed(self):
        self.assertIn("was excused", self.simulate("link_that_yields"))

    def test_a_healthy_port_is_not_blamed_for_long_round_trips(self):
        # A false finding depends on the delays that are drawn.
        for seed in range(30):
            self.assertEqual(self.simulate("measured_rates", "far", seed), "", f"seed {seed}")


if __name__ == "__main__":
    main()
