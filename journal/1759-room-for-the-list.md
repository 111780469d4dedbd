# 1759. A full disk refused the deletion that would free it

**Found by** the second outside check of 0.5.0.

**The cause.** A deletion is saved in the list first, and there was no room for the new copy.

**The fix.** `streams.room` holds that much room, and is given up when the disk is full.

**The tests** are `room.rs` and `full_disk_refuses_to_delete_a_recording.py`, which now gives the id.
