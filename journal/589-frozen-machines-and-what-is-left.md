# 589. Frozen machines in drawn sequences, and three faults that stay

**Frozen machines.** [The drawn sequences](347-sequences-of-faults.md) now also freeze origins and a viewer, together with their clocks. They still draw no browsers.
In 4 of the first 20, video that an origin had made just before it froze was played over 8 s late. In 4 of another 460 it was played after newer video from the other origin.
The origin's own clock says that it is new, and it signs that time for viewers.
That is the origin's side of [journal 323](323-what-a-frozen-viewer-holds.md). [Journal 590](590-an-origin-that-was-frozen.md) has the fix.

**A viewer that is cut off until the origin has exited** cannot be told of the end. Take two runs: in one the broadcast ended meanwhile, and in the other the origin crashed and will be back.
The viewer hears nothing in both, so it ends in both or in neither, and ending in the second would lose the rest of the match. An origin that stayed longer would only move the limit.
A separate tracker could keep the end, but none does yet.

**Parting two healthy origins** makes them change places, at the cost of up to a keyframe interval. The standby could first ask its children for a manifest that was signed since the last heartbeat, and stay passive while it gets them.
[Journal 746](746-two-skips-that-stay.md) has a trial of that.

**Two origins that share a key and are not a pair** leave the loser's viewers dark, since their own origin cannot sign the winner's time. [Journal 745](745-two-origins-with-one-key.md) has the fix.
