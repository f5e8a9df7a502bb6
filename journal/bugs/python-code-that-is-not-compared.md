# Python code that is not compared

**How it showed.** An independent check of the launcher changed a Python program under its job, and killed a rank. Sums went from 3 to 9, in three ways: by a link to a new release's folder, by a new zip file or a script without `.py`, and by an edit between the first ranks' imports and their `join()`. An edit in place, after `join()`, is refused.

**Cause.** Modules are compared only under equal paths, and Python resolves the link. Only files that end in `.py` or begin with `#!` are read, and they are read in `join()`, not as they are imported.

**Fix.** Modules go by their names, and the script may have any name. The edit before `join()` is still open.

**Test.** `jobs.ANewerPythonProgram.*`. That case is a known issue.
