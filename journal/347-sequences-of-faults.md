# Drawn sequences of faults

Each fault at a takeover had been found, and tested, by itself. `crates/proto/tests/hostile/fault_sequences.rs` draws eight in a row, at either origin: killed and restarted with another clock and ladder,
paused, cut off, parted from the other, with a hung disk, or with no feed. One feed may lag by up to 2 s. Viewers with and without peers arrive throughout, some pinned to a rendition.
It asserts that no frame is repeated, and that 20 s after the last fault one origin broadcasts, and everyone plays or has been told that there is no room. It does not yet freeze clocks, or draw browsers.

`make test` runs 40 seeds. The first 400 found two more bugs, after entries 340 to 346.

**A viewer with no peers stayed with the wrong origin.** Entry 346 let it move on an origin's word. If that origin then gave way, the other was in the very epoch that the viewer had left,
and only a *later* one drew it back. A grant in its own epoch now does too, if the origin that it asks gives it nothing.

**Video was still repeated,** in 4 sequences of the 400. In two the origins had never heard each other, and so knew no lag. In two a pause had made one origin date a keyframe too early.
So each keyframe's manifest now carries a name taken from its content, and a viewer passes over a keyframe that it has played in another run. It remembers names for 20 s, since a looped video repeats them by right.
That costs 6 bytes for each keyframe, and only with a standby.

**What is left.** Of the first 2,000 sequences, 3 still showed under two seconds of video out of order. In two, origins that had never heard each other had feeds 1.5 s apart, and the viewer
had not played the keyframe that it was then given. In the third, one origin's feed had lost the keyframe at which the other took over.
