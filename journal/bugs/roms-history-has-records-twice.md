# ROMS's history had records twice

**Found by.** An independent check by a user's steps.

**How it showed.** In a run that starts after `DSTART`, time ran backwards in the history after one death.

**Cause.** ROMS finds its place by the steps since `DSTART`, and appends if that is past the end. It appends means too, unless `NAVG` is `NRST`.

**Fix.** Such a history is refused, with `NDEFHIS` or `DSTART` to set. Means that would be appended again are taken away first. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.RomssInputAndFiles.a_set_up_that_a_restart_would_change_is_refused_with_the_setting` and `jobs.RomssInputAndFiles.means_that_will_be_appended_again_are_taken_away`.

**Cost.** A later leg needs one of those two settings.
