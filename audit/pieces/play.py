"""Plays a set piece in namespaces of its own, so that no process or packet leaves it."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from .rules import PIECES

UNSHARE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc".split()
FORGER = """#!/bin/sh
echo joined; echo ready; echo subgroup: $$; echo WRONG; echo outcome root_gone members 0
"""


def breaches_of(name: str, out: Path, build: Path, forged: bool = False) -> list[str]:
    """With `forged`, the ranks only make up what they say, and the piece must object."""
    folder = out / (name + "-forged" * forged)
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(0o700)
    environment = {
        "PATH": os.environ["PATH"],
        "PYTHONPATH": str(Path(__file__).parents[1]),
        "TMPDIR": str(folder),
        "AUDIT_GRIDCAST": str(out / "prefix/bin/gridcast"),
        "AUDIT_CLIENTS": str(out / "client"),
        "AUDIT_OCEAN": str(build / "examples/ocean_model"),
    }
    if PIECES[name].timeless:
        environment.update(AUDIT_PATIENCE="600", GRIDCAST_SUSPICION_TIMEOUT="600s")
    if forged:
        (folder / "forger").touch(0o700)
        (folder / "forger").write_text(FORGER)
        environment.update(AUDIT_PATIENCE="2", AUDIT_FORGER=str(folder / "forger"))
    told = subprocess.run(
        [*UNSHARE, sys.executable, "-B", "-m", "pieces", name],
        cwd=folder,
        env=environment,
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    return [told.stderr[-900:].strip()] if told.returncode else []
