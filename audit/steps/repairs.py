"""Retires a node of a running job, and restarts it after a while.

usage: repairs.py GRIDCAST FOLDER NODE SECONDS
"""

import json
import subprocess
import sys
import time
from pathlib import Path


def ask(gridcast: str, folder: Path, node: str, verb: str, *flags: str) -> int:
    since = time.monotonic_ns()
    code = subprocess.run([gridcast, verb, *flags, node, folder / "state"]).returncode
    event = {"event": "command", "verb": verb, "node": int(node), "code": code, "since": since}
    with open(folder / "commands", "a") as commands:
        print(json.dumps(event | {"time_ns": time.monotonic_ns()}), file=commands)
    return code


if __name__ == "__main__":
    command, place, which, seconds = sys.argv[1:]
    if ask(command, Path(place), which, "retire", "--wait") == 0:
        time.sleep(float(seconds))
        ask(command, Path(place), which, "restart")
