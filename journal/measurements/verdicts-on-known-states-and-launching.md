# Verdicts on known issues of states, loaded code and launching

| what happened | verdict |
| --- | --- |
| Ranks that load different versions after `join()` sum both | [Fixed](../bugs/late-rank-imports-another-version.md) for first loads. A reload is the program's own business, by the manual. A library that is closed at once is open, with its test. |
| `reopen()` gives the first teams after an earlier release's checkpoint | [Fixed](../bugs/old-checkpoint-reopens-the-first-teams.md). |
| An earlier release's checkpoint fits a torus and a mesh | [Fixed](../bugs/old-torus-checkpoint-restores-on-a-mesh.md), but for a mesh with no name on a torus, which is impossible and has its test. |
| Ranks open different newest checkpoints | [Fixed](../bugs/ranks-read-different-newest-checkpoints.md). |
| No checkpoint holds a shared result | [Fixed](../bugs/restore-leaves-out-a-shared-result.md). |
| Only the start of rank 0's input is compared | [Fixed](../bugs/restarted-rank-reads-other-input.md). |
| A crash of a script's next command gives 0 | [Fixed](../bugs/crash-after-the-model-gives-0.md). |
| A paused and replaced process spoils results | [Fixed](../bugs/paused-rank-empties-a-finished-result.md) where the launcher woke it. One that wakes by itself is open, with its test and an attempt. |
