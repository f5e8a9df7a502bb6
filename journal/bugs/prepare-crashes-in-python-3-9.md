# The command for MITgcm crashed in Python 3.9

**Found by.** An independent check of sites and inputs.

**How it showed.** A `TypeError` at its start.

**Cause.** `int | None` in an annotation that was evaluated.

**Fix.** Annotations are postponed. The manual asks for Python 3.8. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.both_commands_need_no_python_after_3_8`.

**Cost.** None.
