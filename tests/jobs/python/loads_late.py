"""usage: loads_late.py CASE. Ranks load `physics.py` or `plugin.so` after join(), and sum its gain.

In the cases `module` and `library`, the last rank replaces that file just before it loads it."""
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
    if case == "library":
        return int(ctypes.CDLL("./plugin.so").gain_of_library())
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
    if is_late and case in ("module", "library"):
        os.replace("next-version", "plugin.so" if case == "library" else "physics.py")
    print(f"the sum is {world.allreduce(gain())}.", flush=True)
