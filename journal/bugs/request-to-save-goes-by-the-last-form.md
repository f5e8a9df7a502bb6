# A request to save goes by the last checkpoint's types and shapes

An independent check of the comparison of shapes in a restore found it.

**How it shows.** A part keeps its 800 bytes throughout. With a blocking save, all three cases are right.

| the last checkpoint has | `start_save()` is given | what follows |
| --- | --- | --- |
| 10x10 | 4x25 | The save is `refused` for its size. It succeeded before shapes were recorded. |
| Floats | Integers, as bytes | They are recorded as floats, so a restore into integers is `refused`. |
| No shape, as bytes or an earlier release leave it | 4x25 | No shape is recorded, so a restore into 25x4 succeeds. |

**Cause.** A request's image must have the last one's size, and the text of each form counts towards that. `StateImage::give_forms_as_in()` drops or borrows whole traits to fit, and cannot fit a text of another length.

**Fix.** Each part has at least 48 bytes for its form, filled up with zeros. A request writes its own form into the room that the part had, and borrows nothing.

That left two cases in which a request dropped traits. A record's long list of fields now becomes a checksum. An earlier release's checkpoint has no room at all, so with disks
the first request after a restore tells its size to all, and blocks if any has changed.

**Cost.** Up to 48 bytes a part, and one short allgather in that request. Files keep version 1.

**Tests.** `jobs.APartThatChangesItsForm`, `jobs.AStoredPythonState` and `engine.PartForms`. One of the latter required the borrowing, and now requires what a blocking save does.
