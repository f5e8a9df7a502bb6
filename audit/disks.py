"""What a node that is started by hand may find in its state folder. Needs a mount namespace."""

import random
import shutil
import subprocess
from pathlib import Path

KINDS = ("kept", "empty", "stale", "corrupt", "full", "foreign")  # The last is another node's.


def prepare(folder: Path, node: int, kind: str, dice: random.Random) -> None:
    state, old = folder / f"state/node-{node}", folder / f"old/node-{node}"
    if state.is_mount():
        subprocess.run(["umount", "--lazy", state], check=True)
    if state.exists() and not old.exists():
        shutil.copytree(state, old)
    if kind == "corrupt":
        for file in state.glob("*"):
            file.write_bytes(dice.randbytes(file.stat().st_size + 7))
    elif kind == "full":
        state.mkdir(0o700, parents=True, exist_ok=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=4k,mode=700", "full", state], check=True
        )
        (state / "filler").write_bytes(bytes(4096))
    elif kind != "kept":
        shutil.rmtree(state, ignore_errors=True)
        strangers = sorted(set(old.parent.glob("*")) - {old}) or [old]
        source = {"stale": old, "foreign": dice.choice(strangers)}.get(kind)
        if source and source.exists():
            shutil.copytree(source, state)
