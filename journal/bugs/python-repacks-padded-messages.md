# Python repacked a message of padded records

**Found by** an independent check of the clients. With `align=True`, 100 records of 1,600 bytes travelled as 1,200, so the receiver counted 75. Structs from C arrived scrambled.

**Cause.** Messages shared the packing of collectives, which compare types. Messages do not.

**Fix.** A message is the array's own bytes. A gap may be another field, as in `cells[["id", "depth"]]`, so such a receive takes a copy with the same layout, and a success writes only the fields back.

**Test.** `jobs.Messages.of_padded_records_have_the_arrays_own_bytes_in_python`.

**Cost.** A padded array no longer fits a packed one at the other end. The gaps travel.
