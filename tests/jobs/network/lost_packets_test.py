"""Real links that lose some of their bytes and say nothing, as a firewall, a relay or a wrong MTU makes them."""
import contextlib
import re
import shutil
import socket
import time
from collections.abc import Callable, Sequence

from harness import CannotRun, JobTest, loopback_network, main, wait_until
from relay import Relay

IDLE = 1.5  # Seconds. A link's first stream never is, since it carries heartbeats.


class LongSums(JobTest):
    def prepare(self, grid: str, link_streams: int, *wrapper: object) -> None:
        self.job = self.ranks([*wrapper, self.program("long_sums_in_rounds")], grid, wrap="off", emulate="off",
                              transport="tcp", link_streams=link_streams, job_name="sums")
        self.round = 0

    def begin_round(self) -> str:
        """Gives what a rank says at its end."""
        self.round += 1
        (self.folder / f"round-{self.round}").touch()
        return f"round {self.round} is over"

    def play_a_round(self) -> None:
        self.job.must_say(range(self.job.size), self.begin_round())

    def check_that_it_only_delays(self, strike_idle_streams: Callable[[], bool]) -> None:
        for _ in range(15):  # Now and then the link recovers.
            self.play_a_round()
            time.sleep(IDLE + 0.5)
            wait_until(strike_idle_streams, "idle streams")
            goes_on = self.job[0].says(self.begin_round(), seconds=20)
            if self.job[0].popen.poll() is not None:
                raise CannotRun(self.job.output())
            self.assertTrue(goes_on, f"the sum hangs:\n{self.job.output()}")


class InAPrivateNetwork(LongSums):
    def setUp(self) -> None:
        super().setUp()
        holder = self.spawn("unshare", "-n", "sh", "-c",
                            "ip link set lo up mtu 9000 && nft add table ip faults && echo ready && exec sleep 1000")
        if not shutil.which("ss") or not holder.says("ready"):
            self.skipTest("it needs network namespaces, iproute2 and nftables")
        self.inside = ["nsenter", "-t", holder.pid, "-n"]
        self.run_inside("nft", "add chain ip faults in { type filter hook input priority 0; }")

    def run_inside(self, *words: object) -> str:
        command = self.spawn(*self.inside, *words)
        if command.exit_code() != 0:
            raise CannotRun(command.output())
        return command.output()


class Outages(InAPrivateNetwork):
    """The kernel itself begins and ends each, so a busy host cannot change their lengths. No side has a majority."""

    lengths: Sequence[int] = 500, 1500, 2500, 2900, 4000, 10000  # In milliseconds.

    def start(self, grid: str = "1x2", *, one_way: bool) -> None:
        self.prepare(grid, 2, *self.inside)
        (_, first), (_, second) = self.job.addresses[:2]
        self.ways = [f"tcp sport {first}", f"tcp dport {second}"] if one_way else [""]
        self.job.start(variables={"GRIDCAST_LOG": "debug"})

    def open_side_streams(self) -> None:
        def are_open() -> bool:
            self.play_a_round()
            return all(any(f"a side stream to the {side}" in process.output().rpartition(f"a line to the {side}")[2]
                           for side in ("east", "west", "north", "south")) for process in self.job.processes.values())

        wait_until(are_open, "side streams")

    def strike(self, milliseconds: int, after_bytes: int = 0) -> None:
        self.open_side_streams()
        out, struck = f"out{milliseconds}", f"struck{milliseconds}"
        self.run_inside("nft", ";".join([
            *(f"add set ip faults {name} {{ type inet_proto; flags dynamic, timeout; }}" for name in (out, struck)),
            f"add rule ip faults in ip protocol != @{struck} quota over {after_bytes} bytes "
            f"add @{struck} {{ ip protocol }} add @{out} {{ ip protocol timeout {milliseconds}ms }}",
            *(f"add rule ip faults in ip protocol @{out} {way} counter drop" for way in self.ways)]))

    def await_the_end_of(self, milliseconds: int) -> None:
        def is_over() -> bool:
            table = self.run_inside("nft", "list table ip faults")
            return bool(re.search(rf"@out{milliseconds} .*packets [1-9]", table)) and "expires" not in table

        wait_until(is_over, "the outage's end")

    def assert_a_round_ends(self) -> None:
        self.assertTrue(self.job.all_say(range(self.job.size), self.begin_round(), seconds=120), self.job.output())

    def check(self, after_bytes: int = 0, *, calls_meanwhile: bool = True) -> None:
        for milliseconds in self.lengths:
            self.strike(milliseconds, after_bytes)
            if calls_meanwhile:
                self.assert_a_round_ends()
            self.await_the_end_of(milliseconds)
            self.assert_a_round_ends()

    def test_only_delay_the_long_calls_that_begin_in_them(self) -> None:
        self.start(one_way=False)
        self.check()

    def test_of_one_way_only_delay_the_long_calls_that_begin_in_them(self) -> None:
        self.start(one_way=True)
        self.check()

    # journal/bugs/dead-side-stream-hangs-a-long-call.md
    def test_of_just_under_the_timeout_only_delay_the_long_calls_that_they_interrupt(self) -> None:
        self.lengths = range(2550, 2800, 25)
        self.start(one_way=False)
        self.check(after_bytes=1 << 20)

    def test_only_delay_the_long_calls_that_they_interrupt(self) -> None:
        self.start(one_way=False)
        self.check(after_bytes=1 << 20)

    def test_of_one_way_only_delay_the_long_calls_that_they_interrupt(self) -> None:
        self.start(one_way=True)
        self.check(after_bytes=1 << 20)

    def test_of_a_whole_grid_only_delay_the_long_calls_that_they_interrupt(self) -> None:
        self.start("2x2", one_way=False)
        self.check(after_bytes=1 << 20)

    def test_after_a_long_call_leave_the_next_unharmed(self) -> None:
        self.start(one_way=False)
        self.check(calls_meanwhile=False)

    def test_of_one_way_after_a_long_call_leave_the_next_unharmed(self) -> None:
        self.start(one_way=True)
        self.check(calls_meanwhile=False)


class BehindAFirewall(InAPrivateNetwork):
    def drop(self, port: object, condition: str = "") -> None:
        self.run_inside("nft", ";".join(f"add rule ip faults in tcp {end} {port} {condition} drop"
                                        for end in ("sport", "dport")))

    def forget_idle_connections(self) -> bool:
        callers = self.run_inside("ss", "-HOtni", "state", "established", f"dport = {self.job.addresses[1][1]}")
        ports = [port for port, milliseconds in re.findall(r":(\d+) .* lastsnd:(\d+)", callers)
                 if int(milliseconds) > 1000 * IDLE]
        if ports:
            self.drop("{" + ",".join(ports) + "}")
        return bool(ports)

    # journal/bugs/dead-side-stream-hangs-a-long-call.md
    def test_streams_that_it_forgets_only_delay_a_long_call(self) -> None:
        self.prepare("1x2", 2, *self.inside)
        self.job.start()
        self.check_that_it_only_delays(self.forget_idle_connections)

    # journal/bugs/wrong-mtu-evicts-too-soon.md
    def test_a_node_stays_though_its_only_link_loses_long_packets_for_8_s(self) -> None:
        self.lose_long_packets_for_8_s(link_streams=0)

    def test_a_node_stays_though_its_side_streams_lose_long_packets_for_8_s(self) -> None:
        self.lose_long_packets_for_8_s(link_streams=2)

    def test_a_node_whose_only_link_loses_long_packets_for_good_is_left_out(self) -> None:
        self.prepare("1x3", 2, *self.inside)
        self.job.start()
        self.play_a_round()
        began = time.monotonic()
        self.drop(self.job.addresses[2][1], "meta length > 1500")
        self.begin_round()
        self.assertTrue(self.job.all_say([0, 1], "(allreduce) failed: rank 2"), self.job.output())
        self.assertGreater(time.monotonic() - began, 10)

    def lose_long_packets_for_8_s(self, link_streams: int) -> None:
        self.prepare("1x3", link_streams, *self.inside)
        self.job.start()
        for _ in range(3):  # A node that is short of CPU does not count that time against its neighbour.
            self.play_a_round()
            self.drop(self.job.addresses[2][1], "meta length > 1500")  # The last node only takes calls.
            end = self.begin_round()
            if self.job[0].says(end, seconds=8):
                raise CannotRun("long packets still pass")
            self.run_inside("nft", "flush chain ip faults in")
            self.assertTrue(self.job[0].says(end), self.job.output())


# journal/bugs/a-lossy-only-link-evicts-its-node.md
class ALossyOnlyLink(InAPrivateNetwork):
    """At its worst, heavy loss lets only the first few segments of each connection through."""

    def lose_all_but_first_segments(self, seconds: int) -> None:
        self.prepare("1x3", 0, *self.inside)
        self.job.start()
        self.play_a_round()
        port = self.job.addresses[2][1]  # The last node only takes calls.
        rules = self.spawn(*self.inside, "nft", ";".join([
            f"add set ip faults lossy {{ type inet_proto; flags timeout; elements = {{ 6 timeout {seconds}s }}; }}",
            *(f"add rule ip faults in ip protocol @lossy tcp {end} {port} ct bytes > 1000 drop"
              for end in ("sport", "dport"))]))
        if rules.exit_code() != 0:
            self.skipTest(f"the kernel has no such firewall: {rules.output()}")

    def test_keeps_its_node_though_no_connection_works_for_7_s(self) -> None:
        self.lose_all_but_first_segments(7)
        self.assertTrue(self.job.all_say(range(3), self.begin_round()), self.job.output())

    def test_loses_its_node_if_no_connection_ever_works(self) -> None:
        self.lose_all_but_first_segments(1000)
        self.begin_round()
        self.assertTrue(self.job.all_say([0, 1], "(allreduce) failed: rank 2"), self.job.output())


class DroppingRelay(Relay):
    def __init__(self, test: JobTest, far: tuple[str, int]) -> None:
        self.doomed: set[socket.socket] = set()
        super().__init__(test, (f"{loopback_network()}.1", 0), far)

    def drop_the_next_burst_of_the_idle(self) -> bool:
        self.doomed = {one for one, used in self.last_used.copy().items() if time.monotonic() - used > IDLE}
        return bool(self.doomed)

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        last_dropped = None
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                now = self.last_used[source] = self.last_used[sink] = time.monotonic()
                if source in self.doomed and (last_dropped is None or now - last_dropped < IDLE):
                    last_dropped = now
                else:
                    sink.sendall(data)
        self._shut([sink])


class BehindARelay(LongSums):
    # journal/bugs/dropped-frames-hang-a-long-call.md
    def test_frames_that_it_drops_only_delay_a_long_call(self) -> None:
        self.prepare("1x2", 1)
        relay = DroppingRelay(self, self.job.addresses[1])
        places = self.job.addresses[0], relay.listener.getsockname()
        (self.folder / "relayed").write_text("".join(f"{host}:{port}\n" for host, port in places))
        self.job.start([1]).start([0], {"GRIDCAST_ADDRESSES": "relayed"})
        self.check_that_it_only_delays(relay.drop_the_next_burst_of_the_idle)


if __name__ == "__main__":
    main()
