# ROMS ended early if its initial file had another epoch

**Found by.** An independent check of the launcher.

**How it showed.** After one death a two-day forecast ended after one day, with code 0.

**Cause.** The command ignored the date in `ocean_time:units`, which ROMS converts to `TIME_REF`.

**Fix.** Times are converted as `netcdf_get_time` and `get_state` do. What those mistreat, such as hours, is refused. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.RomssInputAndFiles.the_initial_file_may_count_from_any_date`.

**Cost.** An initial file in hours, or with `scale_factor` or `add_offset`, is refused.
