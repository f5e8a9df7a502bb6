# A reloaded module is not compared

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** A module was edited, and one rank of three called `importlib.reload()`. The sum was 9 for 3.

**Cause.** The ledger hears of the reload, but cannot tell a rank that is about to reload from one that never will.

**Fix.** A rank is judged when all members have made its call, and not when it loads. Each call carries its rank's reloads to the node, which spreads a change ahead of any word of that call.
A node whose rank has another version ends as the calls are matched. It is not prepared by then, so the call commits nowhere. To the commit and the agreement, that is a death like any other.
The same rule covers [a second load by path](module-loaded-by-path-is-not-compared.md), and [spares a first load](first-load-beside-reloads-is-killed.md) that the others are about to follow.

| option | verdict |
| --- | --- |
| Put the versions into the call's fingerprint | That would give `mismatch` and end no node. But a rank without the module must match any version, and fingerprints can only be equal. |
| Judge against the job's latest reload | A team that is still at work with the old version would die, as would a rank in an earlier request. |
| Judge every call | A rank could not reload and then tell the rest to, by a barrier or a broadcast. |

**Limit.** Ranks that share only broadcasts, scatters and checkpoints after a reload are not compared.

**Cost.** A program that reloads on some ranks on purpose needs `--programs-differ`. Calls and `ModuleNews` have a new field. A node keeps an entry for each reloaded module and communicator until the next map. The time was not measured.

**Tests.** `jobs.ComparedModules.a_reload_on_one_rank_gives_no_mixture`, and `jobs.AReload.*`.

**Since then** the ledger of modules has gone, with its tests: [code is compared once](../decisions/code-is-compared-once.md).
