# A request to save goes by the last checkpoint's types and shapes

Open. An independent check of the comparison of shapes in a restore found it.

**How it shows.** A part keeps its 800 bytes throughout. With a blocking save, all three cases are right.

| the last checkpoint has | `start_save()` is given | what follows |
| --- | --- | --- |
| 10x10 | 4x25 | The save is `refused` for its size. It succeeded before shapes were recorded. |
| Floats | Integers, as bytes | They are recorded as floats, so a restore into integers is `refused`. |
| No shape, as bytes or an earlier release leave it | 4x25 | No shape is recorded, so a restore into 25x4 succeeds. |

**Cause.** A request's image must have the last one's size, and the text of each form counts towards that. `StateImage::give_forms_as_in()` drops or borrows whole traits to fit, and cannot fit a text of another length.

**Tests.** Three of `jobs.APartThatChangesItsForm` are expected to fail.
