"""Ends well, while daemon threads are inside their calls."""
import threading

import gridcast

world = gridcast.join()
started = threading.Semaphore(0)


def keep_calling(own):
    started.release()
    while True:
        own.barrier()


for number in range(4):
    threading.Thread(target=keep_calling, args=[world.duplicate(str(number))], daemon=True).start()
    started.acquire()
