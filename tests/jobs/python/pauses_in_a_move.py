"""pauses_in_a_move.py STEP: saves once the file `go` exists. Node 3 stops once it has voted for so many steps."""
import os
import sys
import time

import numpy

import gridcast

state = {"step": numpy.array(0)}
strike = {"strike": f"stop:prepared:{sys.argv[1]}"} if os.environ["GRIDCAST_PROCESS"] == "3" else {}
world = gridcast.join(**strike)
try:
    world.restore(state)
except gridcast.NoCheckpoint:
    world.start_over(state)
    print(f"rank {world.rank} is process {os.getpid()}.", flush=True)
    while not os.path.exists("go"):
        time.sleep(0.01)
    try:
        world.save(state)
        print("the save gave success", flush=True)
    except gridcast.Failure as failure:
        print(f"the save gave {type(failure).__name__}", flush=True)
while True:  # The test ends the job.
    time.sleep(1)
