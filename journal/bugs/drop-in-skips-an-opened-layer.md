# The drop-in skips a profiling layer that is opened at run time

An independent check of the clients found it.

**How it shows.** A program opens a layer with `RTLD_GLOBAL`, and then its model. The layer gives each rank its own world, so a sum is 1. Under the drop-in it is 2, with no message.

**Cause.** The preloaded drop-in brings the host in ahead of the layer. `programs_layer.cpp` looks for overtaken layers only among the libraries that some file needs.

**Fix.** Every loaded file counts, in the order in which it was loaded, up to the first that needs the host. The loader does not tell whether one was opened with `RTLD_GLOBAL`, so a layer that was opened without that counts too.

**Test.** `AnOpenedLayer.still_sees_each_call`.
