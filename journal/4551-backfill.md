# 4551. Backfill

**The problem.** An origin that had been away had a gap in its log, and failed `verify`. No folder had the other's input, so an export needed both disks. [The link](4550-the-link-between-two-origins.md) has the costs.

**The design.** Each origin says what its disk holds, as ranges of each term and session. The other answers with a batch of what is lacking. Once that is durable, the first asks again. Nothing is remembered between rounds, so a kill, an old disk, a lost batch and a second failure are all the same case.

| Question | Chosen | Why not the other |
|---|---|---|
| Backfill into `log`, or beside it | Beside it, in `backfill` | Retention, covers and the next epoch all rest on a segment's age rising with its number. A cover would also have trimmed generations that our input never had. |
| Copy files, or records | Records | Files' numbers begin again on an empty disk, and clash on an old one. |
| Copy input that is the same feed | Always | Two connections may differ in timestamps, counters and where they began. To share their bytes, one folder's records would have to point into the other's, and could not be deleted apart. It costs one more copy of the feed in each cap and disk. |
| Remember each deleted record, or a date | A date, the *horizon* | A list grows for ever on a channel that never ends. And only a date tells whether an old record is worth the room. |
| Fill a hole in a session of input | No: only add at its end | Readers take a session in order. So a hole that a power cut leaves is cut off and fetched again. Later damage to input is not mended, as that to the log is. |
| Oldest first, or newest | Oldest | A session needs that. A small `--retain` beside a large one then fetches some that it soon deletes, but only once. |

**Followed generations are not covered.** The standby's input may be another encoder's, or may have begun late. So covers name only terms that the origin signed, and a change of signer begins a segment. A standby therefore cannot trim its log as the disk fills. Passing covers across would allow that, and is not built.

**Who may answer for the past.** An origin is *behind* from its start until one round has shown that it lacks no generation. It stays *whole* when the other restarts, or every restart of a standby would stop rewinding on the origin. It waits 2 s for a partner that it has never heard, and 10 s for one that is known to have more.

**Under `serve`** both servers must run a match's copy at once. They already tell each other which matches they want running, so the one whose turn it is goes in that list. A match that is over runs only the copy. Nothing notes on disk that a match is level, since that disk may come back old. So each start goes through them all.

**Tests.** 200 drawn sequences of twelve faults on two copiers, 20 of five on whole origins, and two crashes at every pair of steps on the model disk. `storage/a_folder_lacks_what_the_other_has.py` has real processes. Its power loss is a kill, after which half of the newest copies are zeroed.
