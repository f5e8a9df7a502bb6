# A machine that kept rebooting got its links called lossy

**How it showed.** Once the random schedules complained of blame for a healthy link, 4 of 60 with recurring faults did so.

**Cause.** A machine that loses its power says nothing, and its old connection breaks only when it is back. That counted as a loss, and three in 5 s make a link lossy.

**Fix.** A link's recent losses are forgotten when a new process is heard at its other end.

**Test.** `RecurringSchedules.KeepEveryPromise`, in which seeds 4, 29 and 34 of that family failed without the fix.

**Cost.** A link that really is lossy needs three new losses after its neighbour restarts.
