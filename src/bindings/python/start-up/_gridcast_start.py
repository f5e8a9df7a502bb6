"""When this interpreter began, before it imported any of the program's modules. The kernel knows only when the
process did, which may have been as a wrapper. Python imports this by gridcast.pth or sitecustomize. A program
can have that done late, as by site.addsitedir(), so the time says nothing of the modules that came EARLIER."""
import sys
import time

BEGAN = time.time()
EARLIER = frozenset(sys.modules)
