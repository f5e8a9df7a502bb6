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

**Still open.** An earlier release's checkpoint has no such room, and a record's longer list of fields may not fit. A request then leaves traits out, until a blocking save. Its partner must know the size in advance, so a cure needs a further step in the restore. That was not tried.

**Cost.** Up to 48 bytes a part. Files keep version 1.

**Tests.** `jobs.APartThatChangesItsForm` and `engine.PartForms`. One of the latter required the borrowing, and now requires what a blocking save does.
