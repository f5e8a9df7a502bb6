# Restarted neighbours waited for nobody

**How it showed.** In two jobs of the audit, rows and columns were restarted 1.6 s apart, and the job lost its majority. The audit was taught to excuse that.

**Cause.** A restarted node with an absent neighbour waited 1.5 s before it asked to be admitted, so that one map admits them all. It did so even when all were back. The next deaths then struck a smaller map.

**Fix.** Every returning node answers the roll call, and none waits once all that the map lacks have answered.

**Test.** `faults.Returns.NeighboursWaitForNobodyOnceAllThatWereLostAreBack` took 1.55 s without the fix, and allows 0.5. The audit's two seeds did not show the loss again, before the fix or after it, in one run each.

**Cost.** Each returning node sends one short message through the grid.
