# A paused half goes on after a rejoin

**Found by** a schedule of mostly short sums, in a study of short calls.

**How it showed.** On 2x1 with no launcher, node 1 paused for 12 s. Node 0 became `isolated`, and rejoined. Node 1 woke, and admitted it.
The checker complained of promise 7: half of the map had gone on without its lowest member.

**The checker was wrong.** Without a launcher, the map's casting vote is kept by the lowest member's process. The checker took it that the vote ends with that member's life.
But `rejoin()` begins a new life in the same process, which still knows whether the vote was taken. It was not, so the new life took it for the other half.
The old life had ended, so two sides did not go on. `recovery.pml` already lets any process of the lowest node reach the vote, and needed no change.

**Fix.** A history now says from which life a rank came by `rejoin()`. The other half may go on without a launcher only if that very change admits the lowest member, straight from the life that held the rank.
To excuse any change after an `isolated` would have been looser: it would pass a restarted process, which has no vote.

**Tests.** `FoundBug.APausedHalfGoesOnOnceTheLowestNodeHasGivenUpAndRejoined`, which the old rule refuses, and its twin with a restart. `Checker.LetsTheOtherHalfGoOnOnlyIfTheLowestMembersOwnProcessCameBack` has four histories that must still be refused.
