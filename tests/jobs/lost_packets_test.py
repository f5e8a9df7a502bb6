"""Real links that lose some of their bytes and say nothing, as a firewall, a relay or a wrong MTU makes them."""
import contextlib
import re
import shutil
import socket
import time
from collections.abc import Callable

from harness import CannotRun, JobTest, known_issue, loopback_network, main, wait_until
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


class BehindAFirewall(LongSums):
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
    @known_issue(
        "lost job or node",
        trigger="With emulation off, a link is out for about 2.5 s in a long call, or a firewall forgets idle streams.",
        effect="The call can hang for good, with no warning.",
        way_round="Set `link-streams` to 0.")
    def test_streams_that_it_forgets_only_delay_a_long_call(self) -> None:
        self.prepare("1x2", 2, *self.inside)
        self.job.start()
        self.check_that_it_only_delays(self.forget_idle_connections)

    # journal/bugs/wrong-mtu-evicts-too-soon.md
    @known_issue(
        "lost job or node",
        trigger="With emulation off, a node's only link loses long packets, as with a wrong MTU.",
        effect="The node is evicted after 3 s, and not 10 to 20.",
        way_round="Raise `suspicion-timeout`.")
    def test_a_node_stays_though_its_only_link_loses_long_packets_for_8_s(self) -> None:
        self.prepare("1x3", 0, *self.inside)
        self.job.start()
        for _ in range(3):  # A node that is short of CPU does not count that time against its neighbour.
            self.play_a_round()
            self.drop(self.job.addresses[2][1], "meta length > 1500")  # The last node only takes calls.
            end = self.begin_round()
            if self.job[0].says(end, seconds=8):
                raise CannotRun("long packets still pass")
            self.run_inside("nft", "flush chain ip faults in")
            self.assertTrue(self.job[0].says(end), self.job.output())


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
    @known_issue(
        "lost job or node",
        trigger="With emulation off, a relay drops the last frames that one of a link's streams carries for a call.",
        effect="The stream stays open, and the call hangs for good.",
        way_round="Set `link-streams` to 0.")
    def test_frames_that_it_drops_only_delay_a_long_call(self) -> None:
        self.prepare("1x2", 1)
        relay = DroppingRelay(self, self.job.addresses[1])
        places = self.job.addresses[0], relay.listener.getsockname()
        (self.folder / "relayed").write_text("".join(f"{host}:{port}\n" for host, port in places))
        self.job.start([1]).start([0], {"GRIDCAST_ADDRESSES": "relayed"})
        self.check_that_it_only_delays(relay.drop_the_next_burst_of_the_idle)


if __name__ == "__main__":
    main()
