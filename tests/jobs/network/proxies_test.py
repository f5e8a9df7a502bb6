"""Jobs with `evict-silent` off whose connections all pass through proxies."""
import signal
import time

from harness import PATIENCE, JobTest, known_issue, loopback_network, main, symptom, within
from relay import Relay


class Proxies(JobTest):
    def start(self, command, **options):
        job = self.ranks(command, "2x2", evict_silent="off", transport="tcp", job_name="proxied")
        network = loopback_network()
        self.relays = [Relay(self, (f"{network}.{node + 1}", 0), address, **options)
                       for node, address in enumerate(job.addresses)]
        for rank, own in enumerate(job.addresses):
            places = [relay.listener.getsockname() for relay in self.relays]
            places[rank] = own
            listing = self.folder / f"addresses-{rank}"
            listing.write_text("".join(f"{host}:{port}\n" for host, port in places))
            job.start([rank], {"GRIDCAST_ADDRESSES": str(listing)})
        return job

    def close_idle_connections(self):
        """Of node 3, which only takes calls."""
        time.sleep(1.5)
        self.relays[3].close_the_idle(1)
        time.sleep(3)  # For the nodes to draw their conclusions.

    def check_that_nobody_left(self, job):
        (self.folder / "enough").touch()
        within(PATIENCE, lambda: any(job[rank].popen.poll() is not None for rank in range(4)))
        self.assertNotIn("evicted", job.output())
        for rank in range(4):
            self.assertEqual(job[rank].exit_code(), 0, job.output())
        self.assertNotIn("whole again", job.output())

    def test_one_that_closes_idle_connections_does_not_make_a_paused_node_look_dead(self):
        job = self.start([self.program("says_when_whole")])
        job.must_say(range(4), "whole")
        job[3].signal(signal.SIGSTOP)
        self.close_idle_connections()
        job[3].signal(signal.SIGCONT)
        self.check_that_nobody_left(job)

    def test_behind_one_that_cannot_be_seen_a_node_is_called_before_it_is_taken_for_dead(self):
        job = self.start([self.program("says_when_whole")], keeps_ports=True)
        job.must_say(range(4), "whole")

        def calls():
            return sum(len(relay.sockets) for relay in self.relays)

        before = calls()
        self.close_idle_connections()
        self.assertTrue(within(PATIENCE, lambda: calls() > before), job.output())

    # journal/bugs/raw-child-hides-a-death.md
    @known_issue(
        "lost job or node",
        trigger="With `evict-silent` off, a node leader dies behind a proxy. Or its `_Fork` or raw "
                "`clone` child lives on, behind a NAT that changes ports or a network that drops "
                "idle connections, or before Linux 5.9.",
        effect="The job waits for it: behind a proxy for ever, and otherwise until that child ends.",
        way_round="Keep `evict-silent` on behind a proxy, and use `fork()`.")
    def test_a_raw_child_does_not_hide_a_death_behind_one(self):
        job = self.start([self.program("lost_partner"), "child-outlives", 3])
        job.must_say(range(4), "joined")
        (self.folder / "go").touch()
        with symptom("^False is not true"):
            self.assertTrue(job.all_say(range(3), "left", seconds=6), job.output())


if __name__ == "__main__":
    main()
