# 1870. A join left a whole folder for the other's backup encoder

**Found by** the outside check of 0.5.0, recording 12. 36 pictures came twice, and 20 or more were lost.

**The cause.** Between two shared keyframes, the take that began first was used.

**The fix.** A folder that goes on unbroken from one shared keyframe to the next is kept to.

**Tests.** The seeded model in `recording/join/model.rs`, `join_leaves_a_whole_folder_for_the_backup_encoder.py`.
