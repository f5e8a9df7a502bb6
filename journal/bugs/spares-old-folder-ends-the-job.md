# An old folder on a machine of spares ends the job at its first takeover

**Fixed.** `jobs.OperatingANamedRun.a_spares_old_folder_is_named_at_once_or_does_no_harm` shows it.

An independent check of the operator's tools found it. `gridcast run` began without a warning. Once a spare had taken a rank, the next save was
refused, since that machine's folder held another run.

By reading, only ranks survey the disks at the start.

**Fix.** Every launcher now reports its folder as the job is founded. If only a machine of spares holds a run, or two machines hold different ones, the first restore is refused, and names them. The cost is that such a job no longer starts.
