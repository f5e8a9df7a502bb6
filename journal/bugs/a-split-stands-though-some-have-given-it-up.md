# A split stands though some have given it up

An independent check of the core found it by reading the restore's step `names`.

**How it showed.** A phase reopened its rows or else split, as the manual says, and let them go at its end. A rank of row 1 died when row 0 had gone on to a call on the world. The other rank of row 1 kept its handle through the restore.
Row 0 then split alone, and all got `mismatch`. If row 1 destroys its handles first, the job ends well.

**Cause.** `Names::settle()` lets a split lapse only if no rank holds a part. Here one does, so it stands. But row 0 has given its part up, and cannot reopen it.

**Fix.** A split loses its name on all ranks if any has given its part up since the last save. Handles that are still held go on working.

**Cost.** Take a program that splits only once, after its last save, and in which some ranks discard their parts. Its newcomer must reopen before it restores, or finds nothing.

**Test.** `jobs.RowsThatOnlySomeHaveLetGo.are_alike_for_all_if_the_rest_keep_theirs`, beside its control.
