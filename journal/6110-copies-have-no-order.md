# 6110. Copies have no order

**Problem.** After both origins had lost their disks, one folder's export had pictures 300-604, 700-765, 0-346 and 400-604 in one file, and exited with 0.

**Cause.** `copies/standby` gathers the input of every disk that the standby has had, in the order of fetching. An origin sends its own input before its copies, so a newer disk's comes first. With a large backlog, the records of the two alternate. `export` read the folder as one history, and took each change of session for a gap.

| Option | Judgement |
|---|---|
| Sort sessions by date | Not built. A clock that was set back between two sessions would then reorder them, which the order on disk gets right. |
| Give each disk a folder of copies | Not built. No record names its disk, and folders that are already written would stay wrong. |
| **Sort sessions into lanes, and make each lane a source of the join** | Chosen. A session follows another in a lane only if it does so on disk, and is not wholly earlier by its dates. Reserves already had lanes, and now share the rule. |

**Result.** Of 362 folders from runs with faults, 6 exported differently. That one is in order. The other five have the same pictures in the same files, taken in part from the other copy.

**Cost.** A lane that shares no picture with the rest may get a file of its own. Each further lane is a further reading of its folder.
