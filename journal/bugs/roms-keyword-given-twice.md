# Of a keyword given twice, the command took the first and ROMS the last

**Found by.** An independent check of sites and inputs.

**How it showed.** With overrides appended to `roms.in`, the run ended at another step after one death.

**Cause.** A search for the first match.

**Fix.** The file is read as `decode_line` reads it. The last counts, and an edit changes all. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.RomssInputAndFiles.the_last_of_a_repeated_keyword_counts`.

**Cost.** None.
