# In C, a spelled receive ignored `GRIDCAST_ANY_TAG`, and a NULL input left the output unzeroed

**Found by** an independent check of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| `gridcast_receive_with()` took `GRIDCAST_ANY_TAG` for a tag, and waited for ever. | Only the short forms knew it. | All forms go through one place, which knows it unless `ignored` is given. |
| A call that was refused for a NULL input left its output as it was. | The input was checked first. | With no input the output is taken first. Any other wrong input may be the output too, so that is still left alone. |

**Cost.** C can no longer pick the one tag whose bits are all set.

**Test.** `jobs.Messages.in_c`.
