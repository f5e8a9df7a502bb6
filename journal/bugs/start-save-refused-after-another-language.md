# `start_save()` was refused for a state that Python had saved

**Found by** an independent check of the bindings.

**How it showed.** A C program restored a checkpoint of Python's. Its `start_save()` of that very state was refused for its size.

**Cause.** A request's image must have the last one's size, with its list of parts. That allowed for a checkpoint without forms, but not for a program without them.

**Fix.** In a request, each part gives just the traits that the last checkpoint has. It takes over those that its own language lacks, so later restores still check them.

**Cost.** None.

**Test.** `PartForms.ARequestThatGivesNoTypesKeepsThoseOfTheLastCheckpoint`.
