# A launcher that inherited a blocked SIGCHLD never ended

**How it showed.** An independent tester started one so. It never noticed that its ranks had ended.

**Cause.** It set its handlers, and kept the mask that it was given.

**Fix.** It unblocks each signal that it handles. Ranks have always begun with none blocked.

**Test.** `jobs.WhatALauncherInherits.blocked_signals_do_not_hide_the_ranks_ends`.

**Cost.** None.

**Checked.** An independent tester reran the case, and the launcher ended.
