"""When this interpreter began, before it imported any of the program's modules. The kernel knows only when the
process did, which may have been as a wrapper. Python imports this by gridcast.pth or sitecustomize."""
import time

BEGAN = time.time()
