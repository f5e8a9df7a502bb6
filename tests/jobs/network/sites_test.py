"""Machines as sites have them: with only IPv6, with several networks, and with names that move."""
import shutil

from harness import GRIDCAST, CannotRun, JobTest, Process, main, unsanitized, wait_until


class Site(JobTest):
    def succeed(self, *words: object) -> None:
        command = self.spawn(*words)
        if command.exit_code() != 0:
            raise CannotRun(command.output())

    def enclosure(self, kind: str, setup: str) -> Process:
        """A process that holds a new namespace."""
        holder = self.spawn("unshare", kind, "sh", "-c", f"{setup} && echo ready && exec sleep 1000")
        if not shutil.which("ip") or not holder.says("ready"):
            self.skipTest("it needs namespaces, and ip")
        return holder

    def with_hosts(self, name: str, addresses: list[str]) -> list[object]:
        """The words that run a command where sea0, sea1 and so on have these addresses."""
        self.name_hosts(name, addresses)
        self.enclosure("-m", f"mount --bind {name} /etc/hosts").end()
        (self.folder / "only-files").write_text("hosts: files\n")
        return ["unshare", "-m", "sh", "-c",
                f'mount --bind {name} /etc/hosts && mount --bind only-files /etc/nsswitch.conf && exec "$@"', "sh"]

    def name_hosts(self, name: str, addresses: list[str]) -> None:
        (self.folder / name).write_text("".join(f"{address} sea{at}\n" for at, address in enumerate(addresses)))


class TwoMachines(Site):
    def connect(self, *addresses: str) -> list[list[object]]:
        """Gives the words that run a command on each. In an address, @ is 1 on the first and 2 on the second."""
        pids = [self.enclosure("-n", "ip link set lo up").pid for _ in range(2)]
        machines: list[list[object]] = [["nsenter", "-t", pid, "-n"] for pid in pids]
        self.succeed(*machines[0], "ip", "link", "add", "eth0", "type", "veth", "peer", "eth0", "netns", pids[1])
        for number, machine in enumerate(machines, 1):
            self.succeed(*machine, "ip", "link", "set", "eth0", "up")
            for address in addresses:
                if self.spawn(*machine, "ip", "address", "add", address.replace("@", str(number)), "dev", "eth0",
                              *["nodad"] * (":" in address)).exit_code() != 0:
                    self.skipTest(f"this kernel takes no {address}")
        return machines

    def add_a_private_bridge(self, machines: list[list[object]], address: str) -> None:
        for number, machine in enumerate(machines, 1):
            self.succeed(*machine, "sh", "-c", "ip link add private up type bridge && "
                         f"ip address add {address.replace('@', str(number))} dev private")

    def check_that_an_exchange_joins(self, machines: list[list[object]], microseconds: int = 0) -> None:
        for rank in [self.spawn(*machine, self.program("joins_under_a_timer"), at, microseconds)
                     for at, machine in enumerate(machines)]:
            self.assertIn("joined", self.assertEnds(rank))

    def test_an_exchange_needs_no_ipv4(self) -> None:
        self.check_that_an_exchange_joins(self.connect("fd00::@/64"))

    def test_an_exchange_takes_ipv6_where_ipv4_leads_nowhere(self) -> None:
        machines = self.connect("fd00::@/64")
        self.add_a_private_bridge(machines, "172.17.@.1/24")
        self.check_that_an_exchange_joins(machines)

    def test_a_profilers_timer_does_not_make_a_slow_network_seem_unreachable(self) -> None:
        machines = self.connect("10.0.0.@/24")
        self.add_a_private_bridge(machines, "172.17.@.1/24")
        for machine in machines:  # A call takes longer than a tick once the bucket is empty.
            limit = "tc qdisc add dev eth0 root tbf rate 2mbit burst 1600 limit 1m"
            if self.spawn(*machine, *limit.split()).exit_code() != 0:
                self.skipTest("it needs tc")
            self.spawn(*machine, "bash", "-c",
                       "for at in 1 2; do head -c 50000 /dev/zero > /dev/udp/10.0.0.$at/9; done")
        self.check_that_an_exchange_joins(machines, microseconds=200)

    def test_launchers_need_no_ipv4_where_their_own_names_are_loopback_addresses(self) -> None:
        launchers = []
        for at, machine in enumerate(self.connect("fd00::@/64")):
            addresses = ["127.0.1.1" if at == other else f"fd00::{other + 1}" for other in range(2)]
            launchers.append(self.spawn(
                *machine, *self.with_hosts(f"hosts-{at}", addresses), GRIDCAST, "run", "--grid", "2x1",
                "--hosts", "sea0,sea1", "--machine", at, "--key-file", self.key, "--patience", "15s",
                "--", self.program("says_when_whole")))
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertIn("] whole", self.assertEnds(launcher))


class ANameThatMoves(Site):
    @unsanitized
    def test_machines_are_replaced_in_turn_by_ones_with_other_addresses(self) -> None:
        addresses = [f"{self.network}.{at + 1}" for at in range(3)]
        inside = self.with_hosts("hosts", addresses)

        def on(machine: int, *flags: object) -> Process:
            return self.spawn(*inside, GRIDCAST, "run", "--grid", "3x1", "--hosts", "sea[0-2]", "--machine", machine,
                              "--port", self.port, "--key-file", self.key, "--evict-silent=false", "--transport", "tcp",
                              *flags, "--", self.program("says_when_whole"))

        launchers = [on(machine) for machine in range(3)]
        wait_until(lambda: all("] whole" in it.output() for it in launchers), "the job")
        rejoin = self.rejoin()
        for machine in 0, 1:  # A node calls the next, so the first is then in reach only at its new address.
            launchers[machine].end()
            addresses[machine] = f"{self.network}.{machine + 11}"
            self.name_hosts("hosts", addresses)
            launchers[machine] = on(machine, *rejoin)
            self.assertTrue(launchers[machine].says("] whole again", 30), launchers[machine].output())
        self.assertIn(f"sea0 is now at {addresses[0]}", launchers[2].output())
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertEnds(launcher)

    @unsanitized
    def test_a_named_run_begins_without_a_machine_whose_name_has_gone_and_takes_it_in_later(self) -> None:
        addresses = [f"{self.network}.{at + 1}" for at in range(3)]
        inside = self.with_hosts("hosts", addresses[:2])

        def on(machine: int, verb: str) -> Process:
            return self.spawn(*inside, GRIDCAST, verb, "--job-name", "sea", "--checkpoint-folder", "disk",
                              "--grid", "3x2", "--spares", 2, "--hosts", "sea[0-2]", "--machine", machine,
                              "--port", self.port, "--key-file", self.key, "--", self.program("saves_until_told"))

        self.assertEnds(on(0, "create"))
        launchers = [on(machine, "resume") for machine in range(2)]
        self.assertTrue(launchers[0].says("is in process"), launchers[0].output())
        self.name_hosts("hosts", addresses)
        launchers.append(on(2, "resume"))
        self.assertTrue(launchers[2].says("joins attempt 1"), launchers[2].output())
        self.assertTrue(launchers[0].says(f"sea2 is now at {addresses[2]}"), launchers[0].output())


if __name__ == "__main__":
    main()
