# Starting scripts that are not found

An independent check of the launcher found it by reading.

**How it showed.** A script was edited under a job, and a rank was restarted. The sum went from 6 to 12 with `bash -euo pipefail run.sh`, `nice run.sh`, `sh -c "./run.sh 2>&1"` and `python3 run.py`. With `bash -eu run.sh` the rank was refused.

**Cause.** `digest_of_scripts()` takes only a shell's first word that is no flag, and words that are paths of executable scripts.

**Fix.** Every word counts, those inside a shell's command too, if it names a `.sh` or `.py` file, an executable script here or on the `PATH`, or a shell's first file.

**Test.** `jobs.AnEditedStartingScript.is_refused_after_a_shells_named_option` and the three after it, beside their control.
