"""usage: loads_late.py CASE. Ranks load `physics.py` or `plugin.so` after join(), and sum its gain.

In the cases `module` and `library`, the last rank replaces that file just before it loads it. With `closed`, each
closes that library again. With `rebuilt`, it is replaced once all have it, and before the last rank's next call."""
import _ctypes
import ctypes
import importlib
import os
import sys
from pathlib import Path

import gridcast

case = sys.argv[1]
sys.dont_write_bytecode = True
sys.path.insert(0, ".")


def gain() -> int:
    if case in ("library", "closed", "rebuilt"):
        library = ctypes.CDLL("./plugin.so")
        found = int(library.gain_of_library())
        if case == "closed":
            _ctypes.dlclose(library._handle)
        return found
    return int(importlib.import_module("physics").GAIN)


with gridcast.join() as world:
    is_late = world.rank == world.size - 1
    if case == "generated":
        Path(f"own-{world.rank}").mkdir()
        Path(f"own-{world.rank}/physics.py").write_text(f"GAIN = {world.rank}\n")
        sys.path.insert(0, f"own-{world.rank}")
    if not is_late:
        gain()
    for _ in range(20):  # So that a node's ranks have begun to meet.
        world.barrier()
    if is_late and case == "rebuilt":
        gain()
    if is_late and case not in ("unchanged", "generated"):
        os.replace("next-version", "physics.py" if case == "module" else "plugin.so")
    print(f"the sum is {world.allreduce(gain())}.", flush=True)
