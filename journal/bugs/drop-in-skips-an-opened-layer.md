# The drop-in skips a profiling layer that is opened at run time

**Open.** An independent check of the clients found it.

**How it shows.** A program opens a layer with `RTLD_GLOBAL`, and then its model. The layer gives each rank its own world, so a sum is 1. Under the drop-in it is 2, with no message.

**Cause.** By reading: the preloaded drop-in brings the host in ahead of the layer. `programs_layer.cpp` looks for overtaken layers only among the libraries that some file needs.

**Test.** `AnOpenedLayer.still_sees_each_call` is expected to fail.
