"""What a stranger, or a mistake in the addresses, does to a node that is starting."""
import contextlib
import itertools
import os
import resource
import socket

from harness import JobTest, main, unsanitized, wait_until
from relay import Relay


class Calls(JobTest):
    def job(self, grid, **settings):
        return self.ranks([self.program("sums_its_input")], grid, transport="tcp", **settings)

    def test_a_call_that_is_passed_on_to_another_node_fails_neither_join(self):
        job = self.job("1x4")
        relay = Relay(self, job.addresses[1], job.addresses[3])
        job.start([0, 3])
        for rank in 0, 3:
            self.assertTrue(job[rank].says("a call went astray"), job.output())
        relay.close()
        self.assertTrue(job.start([1, 2]).all_say(range(4), "joined"), job.output())

    def test_crossed_addresses_are_named_when_join_gives_up(self):
        job = self.job("1x4", start_timeout="5s")
        Relay(self, job.addresses[1], job.addresses[3])
        job.start([3], {"GRIDCAST_START_TIMEOUT": "600s"})
        wait_until(lambda: self.connect(job.addresses[3]), "node 3 to listen")
        self.assertRegex(self.assertEnds(job.start([0])[0], 1),
                         r"join\(\) threw: .*node 0 called node 1 and reached node 3; check the address file")

    def connect(self, address):
        with contextlib.suppress(OSError):
            return self.enterContext(socket.create_connection(address))
        return None

    def test_idle_callers_leave_a_node_the_descriptors_that_it_needs(self):
        job = self.job("1x2")
        job.start([0], preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)))
        wait_until(lambda: self.connect(job.addresses[0]), "node 0 to listen")
        last = [self.connect(job.addresses[0]) for _ in range(200)][-1]
        with contextlib.suppress(OSError, AttributeError):
            last.recv(1)  # The node has taken them all, or has given up.
        self.assertLess(len(os.listdir(f"/proc/{job[0].pid}/fd")), 90, "too few are left for the program")
        self.assertTrue(job.start([1]).all_say([0, 1], "joined"), job.output())

    @unsanitized
    def test_a_node_whose_calls_lack_memory_once_joins_or_dies_but_never_waits_in_vain(self):
        def no_core():
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

        for allocation in itertools.count(step=3):
            job = self.job("1x2", start_timeout="60s", programs_differ="on").start([1])
            wait_until(lambda: self.connect(job.addresses[1]), "node 1 to listen")
            job.command = [self.program("short_of_memory_for_calls"), allocation]
            job.start([0], preexec_fn=no_core)[0].says("joined")
            said = job[0].output()
            self.assertRegex(said, "joined|bad_alloc", allocation)
            self.assertNotIn("cannot join", said, allocation)
            job[0].end()
            job[1].end()
            if "with all" in said:
                break


if __name__ == "__main__":
    main()
