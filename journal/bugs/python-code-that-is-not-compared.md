# Python code that is not compared

**How it showed.** An independent check of the launcher changed a Python program under its job, and killed a rank. Sums went from 3 to 9, in three ways: by a link to a new release's folder, by a new zip file or a script without `.py`, and by an edit between the first ranks' imports and their `join()`. An edit in place, after `join()`, is refused.

**Cause.** Modules are compared only under equal paths, and Python resolves the link. Only files that end in `.py` or begin with `#!` are read, and they are read in `join()`, not as they are imported.

**Fix.** Modules go by their names, and the script may have any name. `modules.py` reads each file as it is imported, or as `gridcast` is if that comes later.
An audit hook did that first, but it cannot be removed, and made `id()` six times slower.

Python keeps no module's source. So one that was imported before `gridcast`, and whose file has changed since the process began, counts as unlike any other.

**Cost.** A program that writes a module and then imports it must import `gridcast` first, as the error says. A file server whose clock is behind can hide such an edit.

**Test.** `jobs.ANewerPythonProgram.*`.
