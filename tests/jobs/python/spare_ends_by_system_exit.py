"""Writes a line that stays in a buffer unless Python ends in its own way."""
import os

import gridcast

with open(f"process-{os.environ['GRIDCAST_PROCESS']}", "w", encoding="utf-8") as out:
    out.write("before")
    gridcast.join().barrier()
    out.write(" and after")
