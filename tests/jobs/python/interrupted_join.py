"""usage: interrupted_join.py join|rejoin. Rank 0 is interrupted there, and then calls it again."""
import os
import signal
import sys
import time

import gridcast


def interrupted(wait):
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        wait()
    except KeyboardInterrupt:
        print("interrupted", flush=True)
    return wait()


first = os.environ["GRIDCAST_RANK"] == "0"
world = interrupted(gridcast.join) if first and sys.argv[1] == "join" else gridcast.join()
if sys.argv[1] == "rejoin":
    print("joined", flush=True)
    while not os.path.exists("stopped"):
        time.sleep(0.01)
    if first:
        world.barrier(wait=False)  # Dropping it ends the incarnation.
        world = interrupted(world.rejoin)
while True:
    try:
        if len(world.barrier().members) == world.size:
            break
        time.sleep(0.01)
    except gridcast.MembershipChanged:
        pass
print("passed")
