# A launcher was blind to a library of another version

**How it showed.** An independent tester ran a program with an earlier library under this command, and the other way round. The job ran with no warning, but was not ended when three of its four ranks were killed (4 of 4).

**Cause.** The status of a node had gained fields. The launcher could not decode it, and took that for a node that may go on.

**Fix.** Launcher and library each leave a note that names their version of these formats. A library refuses to join under another launcher. A launcher ends the job, with 2, once another library has joined. Launchers that never meet now name the version as a possible cause.

**Tests.** `GridcastRun.EndsAJobWhoseLibraryIsOfAnotherVersion` and `GridcastRun.ALibraryRefusesALauncherOfAnotherVersion` fail without the fix.

**Cost.** Such a pair no longer runs a job. The version must be raised by hand. A machine that comes back with an earlier library only warns, rather than end the running job. A launcher that has ranks of both versions may not notice the earlier.

An independent tester saw both mixed pairs refused, with the reason, and nothing else refused: programs that are not Gridcast's, chains of programs, nested launchers, restarts and ranks in process namespaces of their own all ran. An earlier library still went unnoticed if its job ended at once, or if it came second in a chain (2 of 2 each). All of this was on one machine.
Those two [have been fixed](earlier-library-goes-unnoticed.md), and so has the case of ranks of both versions.
