# An inner sum named a dead member

**Found by** reading, and reproduced by an independent check of the known bugs. A sum inside a batch held three inputs, and named four members on one rank.

**Cause.** An inner call's members are the batch's, as the rank knows them. A custom operation that still ran held back the failure that told of the death, but not the inner call's outcome, which is another communicator's.

**Fix.** An inner call gets its outcome only after all the calls before its batch, as the manual already said of its waiting.

**Test.** `jobs.AnEndedLife.is_known_to_an_inner_call_while_an_operation_holds_back_the_word_of_it`.

**Cost.** That call waits for the operation, as the batch's end did anyway.
