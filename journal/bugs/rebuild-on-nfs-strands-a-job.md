# On NFS 3, a rebuild made the next death strand the job

**Found by** an independent check of the operator's tools, with the kernel's own NFS.

**How it showed.** The program was rebuilt on another client. A rank that then died was restarted with the new build, and refused.

**Cause.** The launcher kept the old build only as an open file, which goes stale when another client removes it. It took the failed read for "this is a script", and used the path.

**Fix.** It also keeps a copy of an executable in memory, and starts that if the open file can no longer be read, or has other code. Both files are opened afresh for the comparison, since NFS answers `stat` from its cache.

**Test.** `jobs.AfterARebuild.a_standby_runs_the_jobs_build_though_the_file_has_lost_it`, which writes over the file, and so needs no NFS.

**Cost.** The executable's size in memory, for each launcher. The copy has no folder, so a program that finds its libraries by `$ORIGIN` cannot be restarted from it. That is why the open file is still preferred, and the case has a marked test.
