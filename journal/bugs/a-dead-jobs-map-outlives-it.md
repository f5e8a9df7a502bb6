# A dead job's map outlived all its processes

**How it showed.** Four nodes of six were restarted, and 4 s later the other two. No job ever began again, though restarting all
six at once made one.

**Cause.** A new process takes the last map from its neighbours and passes it on. The first four had it from the last two, and gave
it to their successors. All then waited for a majority of members, of which none was left.

**Fix.** If every node answers a survey from a process that has never been in a map, the map is dead. The leader floods an
`Obituary`, on which such a process forgets that map, and never takes it again. It is then as it would be after a restart, so no vote
is lost or cast twice. The first map that follows needs every node, as ever.

The model has this too. With six faults on two nodes it found a hang in the first version: a node that still held the map had
ignored a survey for the first one. An obituary now starts that survey again. The model ends where the new job begins, and has not
been run on three nodes with faults enough to reach this.

**Test.** `Admission.BeginsANewJobOnceEveryNodeHasRestartedInWhateverOrder`, and
`model.BeginsANewJobOnceBothOfTwoNodesHaveRestarted`, which catches the planted bug `dead-map-is-kept`.
An independent check restarted every node of 3,000 simulated jobs of three to nine, with cuts, stalls, pauses and more restarts at the steps of their surveys. No new job began
beside a member of an old one, and one always began unless some new process had been admitted already.

**Cost.** A new message, and a flag in a survey's findings.
