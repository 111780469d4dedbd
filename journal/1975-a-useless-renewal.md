# 1975. A certificate for another name replaced a good one

**Found by** the outside check of 0.5.0, operator 15.

**The cause.** Only its key was checked.

**The fix.** One that is good for the advertised name now gives way only to another. One that is not valid yet is taken up when it becomes so.

**The tests** are `certificate_files.rs` and the case `useless_certificate_…`.
