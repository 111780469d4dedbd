# 7105. Mending saved input

**Found by** testers' checks of d443cf2e, and by the drawn histories at their eighth seed. [4551](4551-backfill.md) had left it unbuilt.

**Damage was never mended, and a read error that passed left a hole in the copy for good.** A record of input was labelled with all of its session up to there, so a folder with a hole seemed to hold it. It is now labelled with its own bytes.

| Where a record for a hole goes | Judgement |
|---|---|
| In place | A segment is never rewritten, and the disk may be bad just there. |
| With all of its session, in a second copy | A channel that never ends would be stored twice for ever. |
| **To `copies/mended`, from which a replay takes it in at the hole** | Chosen. Readers still get each session in order. |

A segment that the disk failed to read gets no summary, is tried again after 30 s, and is named in a warning.

**After a failed sync, lost bytes counted as held.** Linux takes those pages for clean, so they read back well until they leave memory. They are now dropped from the cache at the failure, for the log and the input too.

**One unreadable sector cut the rest of its segment from a replay.** The index stopped at a failed read. It now passes over it, as over damage.

**Limits.** A folder notices damage only when it reads a segment, which for a full one with a summary is when the other wants some of it. `verify` goes on naming the damaged file. Reserves are not mended.

**Tests.** `damaged_input_is_mended_from_the_other_folder_wherever_it_lies`, `a_sector_that_cannot_be_read_costs_only_the_record_that_begins_there`, and the histories. Only its script shows the failed sync, since that needs a loop device.
