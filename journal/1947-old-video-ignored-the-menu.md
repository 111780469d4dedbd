# 1947. Old video ignored the menu of qualities

**Found by** the outside check of 0.5.0, screens 9. A rewound viewer picked another quality, and the picture never followed.

**The cause.** Memory holds what was watched live, and always came before the log.

**The fix.** At a keyframe of another rendition than the viewer has picked, the reader goes to the log. If that refuses, it keeps to the memory.

**The test** is in `web/test/rewind-faults.test.js`.

**The cost.** Such a viewer takes leases. What was read ahead, about 10 s, still plays first.
