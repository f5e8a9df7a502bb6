# A save was refused for room that was being freed

**Found by** an independent check of kept checkpoints.

**How it showed.** With `start_save()` on a shared tmpfs with 1% more than two checkpoints' room, 2 of 36 jobs of 200
saves had one refused.

**Cause.** As far as I can tell, a rank that finds no room helps to remove the older checkpoint, but a file whose name
has gone keeps its room until the rank that unlinked it returns. I did not trace that.

**Fix.** A part that finds no room is written again after 25, 100 and 400 ms. None of 60 such jobs was then refused.

**Test.** `storage.ASave.OnAFullDiskWaitsForTheRoomOfFilesThatHaveJustLostTheirNames`.

**Cost.** A disk that is truly full is reported half a second later, after three more tries.
