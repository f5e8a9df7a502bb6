"""usage: waits_beside_a_writer.py waits|goes-on. Rank 0 is no member of the sea, and only watches for its output.
For 10 s, ranks 4 and 5 make calls on the ice. The rest of the sea waits for them, or makes calls too."""
import sys
import time
from pathlib import Path

import gridcast

with gridcast.join() as world:
    sea = world.split("sea", 0 if world.rank > 0 else -1)
    ice = world.split("ice", 0 if world.rank > (3 if sys.argv[1] == "waits" else 0) else -1)
    print("has split", flush=True)
    for _ in range(100 if ice else 0):
        time.sleep(0.1)
        ice.barrier()
    if sea:
        sea.barrier()
        Path("output").touch()
    while not Path("output").exists():
        time.sleep(0.05)
