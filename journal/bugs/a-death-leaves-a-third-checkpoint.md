# A death during a write or a record left a checkpoint behind

**Found by** an independent check of checkpoints on disk.

**How it showed.** Disks had room for two and a half checkpoints. After one death every flush was refused for lack of room. With a shared folder, a standby never took a lost place.

**Cause.** Removal was the last step of a phase that any death gave up, and a newcomer did not know which write had been abandoned. A standby kept
the room that it had needed at its first look, and compared it with what was free while the folder held two checkpoints.

**Fix.** Parts are written only under a confirmed record. If a death or a refusal has left it unconfirmed, it is written again first. Each rank then removes
every other checkpoint from its disk before it writes. A standby works its need out again whenever it seems short.

**A wrong turn.** The first version took the new phase for the end of a record, and removed the last confirmed checkpoint from a full disk. An older test caught it.

**Tests.** `ADeath.WhileACheckpointIsWrittenOrRecordedNeedsNoRoomForAThird` in `tests/storage`, and `HostDisk.*` in `tests/launch`.

**Cost.** After a death in a record, the next write begins up to three saves later. A flush does not wait for those. Each write lists the folder once more.
