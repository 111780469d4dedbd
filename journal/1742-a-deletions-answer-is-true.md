# 1742. A deletion's answer is true

**Found by** the outside check of 0.5.0, serve 6, and its review, D5. A delete that was refused with 507 happened at the next start. One that was confirmed deleted nothing if the stream's key had mode 644.

**Cause.** The list had been renamed into place before the folder's sync failed. The deletion skipped any folder whose key did not load, and was tried once.

**Fix.** `durable::replace` keeps a second name for the old file, and renames it back, which needs no sync that works. The API refuses to delete a folder that may be another stream's. A deletion that fails is tried every 5 s, with a warning.

**Test.** The tests in `durable.rs`, `processes/namesakes.rs`, `refused_delete_happens_at_the_next_start.py` and `confirmed_deletion_deletes_nothing.py`.

**Cost.** On a file system with no hard links, or if the second sync fails too, the error says that the disk may yet keep the change.
