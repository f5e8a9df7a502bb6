"""stops_with_a_diary.py main|thread: that thread is stopped at a checkpoint, with a line still in a buffer."""
import atexit
import signal
import sys
import threading

import numpy

import gridcast

with gridcast.join() as world, open(f"diary-{world.rank}", "w") as diary:
    atexit.register(print, "tidied up")
    state = {"step": numpy.array(0)}
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    print("step 1", file=diary)
    signal.raise_signal(signal.SIGUSR1)
    if sys.argv[1] == "thread":
        saver = threading.Thread(target=world.save, args=[state])
        saver.start()
        saver.join()
        if world.stopped:
            sys.exit()
    else:
        world.save(state)
    print("went on", file=diary)
