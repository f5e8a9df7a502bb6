"""Stands in for `gridcast run`, as several machines on one switch, and strikes them from outside.

usage: unshare -rnm python3 machines.py FOLDER GRIDCAST run FLAG... -- PROGRAM...

A machine is a network namespace with a launcher of its own. FOLDER/machines.json says how many
there are, and what befalls them. Their launchers' events are merged into FOLDER/events.
"""
import contextlib
import json
import os
import pathlib
import random
import signal
import subprocess
import sys
import time

FIRST_PORT = 7100
KILLS = ("power_off", "kill_launcher")
# Each has a `machine`. Those that last have `seconds`, and those of a path have `sender` too.
FAULTS = (*KILLS, "bring_back", "freeze", "stop_launcher", "lose_on_path", "drop_connections",
          "reset_connections", "slow_path")


def shell(command):
    return subprocess.run(["sh", "-ec", command], check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def address(machine):
    return f"10.0.0.{machine + 1}"


def send(number, pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Machine:
    """Each fault is a method. One that lasts returns what ends it."""

    def __init__(self, index, plan, folder, command):
        self.index, self.plan, self.folder, self.command = index, plan, folder, command
        self.dice = random.Random(index)
        self.powered, self.launcher, self.logs, self.tables = False, None, [], 0

    def bring_back(self):
        if not self.powered:
            self._power_on()
        log = self.folder / f"events-{self.index}-{len(self.logs)}"
        log.touch()
        # One that comes back is given no faults: those of the plan are its first launcher's.
        unwanted = ("--event-log=", "--faults=") if self.logs else "--event-log="
        gridcast, run, *rest = (word.replace("{machine}", str(self.index))
                                for word in self.command if not word.startswith(unwanted))
        if self.logs:
            rest.insert(0, f"--rejoin={(self.folder / 'state/run').read_text()}")
        self.logs.append(log.open("rb"))
        self.launcher = subprocess.Popen([
            "setpriv", "--pdeathsig=KILL", "ip", "netns", "exec", f"m{self.index}", gridcast, run,
            f"--hosts={','.join(map(address, range(self.plan['machines'])))}",
            "--key-file=/run/key", f"--event-log={log}", *rest])

    def _power_on(self):
        m = self.index
        shell(f"""ip netns add m{m}
            ip link add to{m} up master hub type veth peer main address 02:00:00:00:00:{m:02x} \
                netns m{m}
            ip -n m{m} address add {address(m)}/24 dev main
            ip -n m{m} link set main up gso_max_size 16000
            ip -n m{m} link set lo up""")
        if rate := self.plan["intake"]:
            shell(f"tc qdisc add dev to{m} root tbf rate {rate} burst 32k limit 128k")
        self.powered = True

    def _pids(self):
        return [int(pid) for pid in shell(f"ip netns pids m{self.index}").split()]

    def _launcher_pids(self):
        """Once it has been waited for, its id may be another's."""
        return [self.launcher.pid] if self.launcher.returncode is None else []

    def _inside(self, command):
        return shell(f"ip netns exec m{self.index} {command}")

    def power_off(self):
        """Nobody hears of it, and its next kernel knows none of its connections."""
        shell(f"ip link del to{self.index}")
        send(signal.SIGKILL, [*self._launcher_pids(), *self._pids()])
        shell(f"ip netns del m{self.index}")
        self.powered = False

    def kill_launcher(self):
        self.launcher.kill()

    def _stop(self, pids):
        send(signal.SIGSTOP, pids)
        return lambda: send(signal.SIGCONT, pids)

    def freeze(self):
        return self._stop(self._pids())

    def stop_launcher(self):
        return self._stop(self._launcher_pids())

    def _filter(self, rules):
        self.tables += 1
        table = f"ip t{self.tables}"
        script = [f"add table {table}",
                  f"add chain {table} c {{ type filter hook input priority 0; }}",
                  *(f"add rule {table} c {rule}" for rule in rules)]
        self._inside(f"nft '{'; '.join(script)}'")
        return lambda: self._inside(f"nft delete table {table}")

    def lose_on_path(self, sender, percent):
        some = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        return self._filter([f"ip saddr {address(sender)} {some} drop"])

    def slow_path(self, sender, mbit):
        """What one machine sends to this one waits in a queue. The job may have no `intake`."""
        port, lane = f"dev to{self.index}", sender + 1
        if "htb" not in shell(f"tc qdisc show {port}"):
            shell(f"tc qdisc add {port} root handle 1: htb")
        shell(f"""tc class add {port} parent 1: classid 1:{lane} htb rate {mbit}mbit quantum 16000
            tc filter add {port} parent 1: prio {lane} protocol ip u32 \
                match ip src {address(sender)} flowid 1:{lane}""")
        return lambda: shell(f"""tc filter del {port} parent 1: prio {lane}
            tc class del {port} classid 1:{lane}""")

    def _connections(self, sender, count):
        lines = self._inside(f"ss -Htn state established dst {address(sender)}").splitlines()
        pairs = [[int(end.rpartition(":")[2]) for end in line.split()[2:4]] for line in lines]
        links = [pair for pair in pairs if min(pair) >= FIRST_PORT + self.plan["machines"]]
        return [f"ip saddr {address(sender)} tcp dport {near} tcp sport {far}"
                for near, far in self.dice.sample(links, min(count, len(links)))]

    def drop_connections(self, sender, count):
        return self._filter(f"{each} drop" for each in self._connections(sender, count))

    def reset_connections(self, sender, count):
        return self._filter(f"{each} reject with tcp reset"
                            for each in self._connections(sender, count))

    def new_events(self):
        for log in self.logs:
            while (line := log.readline()).endswith(b"\n"):
                yield json.loads(line)
            log.seek(-len(line), os.SEEK_CUR)


def run(folder, command):
    plan = json.loads((folder / "machines.json").read_text())
    shell("mount -t tmpfs none /run; umask 077; head -c 32 /dev/urandom > /run/key\n"
          "ip link add hub up type bridge")
    machines = [Machine(index, plan, folder, command) for index in range(plan["machines"])]
    for machine in machines:
        machine.bring_back()
    # Every launcher logs every fault of the job, so one that lives throughout speaks for all.
    killed = {fault["machine"] for fault in plan["faults"] if fault["kind"] in KILLS}
    witness = next(machine for machine in machines if machine.index not in killed)
    due = [(int(fault.pop("after").removesuffix("ms")) / 1000, fault) for fault in plan["faults"]]
    began, endings = None, {}
    with open(folder / "events", "w", buffering=1) as merged:
        def log(event):
            merged.write(json.dumps(event) + "\n")

        def strike(at, kind, machine, seconds=None, **how):
            """An `end_of_fault` names its fault by the time at which that began."""
            event = {"time_ns": (now := time.monotonic_ns()), "event": kind, "machine": machine, **how}
            if kind == "end_of_fault":
                endings.pop(how["of"])()
                event["time_ns"] = time.monotonic_ns()
            elif end := getattr(machines[machine], kind)(**how):
                endings[now], event["lasts"] = end, True
                due.append((at + seconds, {"kind": "end_of_fault", "machine": machine, "of": now}))
            log(event)

        running = True
        while running:
            time.sleep(0.01)
            running = any(machine.launcher.poll() is None for machine in machines)
            for machine in machines:
                for event in machine.new_events():
                    if machine is witness or event["event"] in ("start", "end"):
                        began = began or time.monotonic()
                        log(event)
            due.sort(key=lambda each: each[0])
            while began and due and time.monotonic() > began + due[0][0]:
                at, fault = due.pop(0)
                strike(at, **fault)
    return max(machine.launcher.returncode for machine in machines)


if __name__ == "__main__":
    sys.exit(run(pathlib.Path(sys.argv[1]), sys.argv[2:]))
