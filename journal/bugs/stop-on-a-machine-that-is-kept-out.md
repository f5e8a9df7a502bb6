# A stop on a machine that is kept out claims success

**Open.** `jobs.OperatingANamedRun.a_stop_on_a_machine_that_is_kept_out_says_what_it_did` shows it.

An independent check of the operator's tools found it. A machine whose folder could not be read waited beside the live attempt. `gridcast stop` there
said that the job had ended, and gave 0. The run went on.

By reading, the order reaches only launchers of the same attempt, and `stop` names only machines that are out of reach.
