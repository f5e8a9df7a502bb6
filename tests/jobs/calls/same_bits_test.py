"""What a launcher finds out about its machines decides no bit of a sum."""
import re

from harness import JobTest, loopback_network, main


class SameBits(JobTest):
    def digest(self, processes):
        output = "".join(self.assertEnds(process) for process in processes)
        return re.search(r"digest (\d+)", output)[1]

    def on_machines(self, machines, *flags):
        self.network = loopback_network()
        return self.digest([self.launch(*flags, *self.cluster(machine, machines), "--",
                                        self.program("float_sums")) for machine in range(machines)])

    def check(self, *flags):
        digests = [self.on_machines(machines, *flags) for machines in (1, 2, 3, 4)]
        self.assertEqual(digests, digests[:1] * 4)
        return digests[0]

    def test_on_any_number_of_machines_and_when_started_by_hand(self):
        launched = self.check("--grid", "4x2")
        by_hand = self.ranks([self.program("float_sums")], "4x2").start()
        self.assertEqual(self.digest(by_hand.processes.values()), launched)

    def test_with_a_dead_node_and_no_routers(self):
        self.check("--grid", "3x3", "--wrap", "false", "--dead", 5, "--forwarding", "port")


if __name__ == "__main__":
    main()
