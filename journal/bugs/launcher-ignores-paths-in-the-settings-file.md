# The launcher ignored `state` and `key_file` in the settings file

**How it showed.** An independent tester named the state folder in a settings file. `gridcast run` used a temporary one without a word, and deleted the traces with it.

**Cause.** The launcher read these two only from flags and variables, and then overrode them for its ranks.

**Fix.** It falls back on the file. The other settings that it overrides are its own to choose.

**Test.** `jobs.Starting.the_settings_file_may_name_the_state_folder_and_the_key`, which fails without the fix.

**Cost.** None.

**Checked.** An independent tester reran the case, and the state folder was made.
