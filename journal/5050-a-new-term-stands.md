# 5050. A new term stands

**The problem.** An origin whose uplink dropped most of its packets took the lead back from a healthy standby. `slow_uplink_no_takeover.py` had failed 8 runs of 9.

That case then passed 5 runs of 5 on the same code, and so did eight other kinds of choke. The first three attempts in the `hostile` rig failed to show it too. Printing the two counts at each [meeting](4501-one-leader.md) showed why: they were 4 and 4, or 12 and 12, and a tie gives way.

The origin hears of a takeover within 40 ms. No viewer has chosen by then, so each origin only counts its children, and one more at the origin decides it. With one viewer that cannot reach the standby, the lead went back in 5 runs of 6, and viewers lost up to 3.7 s. The origin even won while nothing that it sent arrived, and so had the lead when the cut healed.

| Option | Verdict |
|---|---|
| A choked origin counts no followers | Not built. Its children show the choke later than the meeting comes, and a lone child never does. |
| Count again after a second | Not built. Every viewer that hears the higher term has moved by then, so it comes to the same as the next, with two writers for longer. |
| **Count only if the other has not been heard standing by for a second** | Chosen. The lead went back in none of the 6, and no frame was lost. |

A false takeover now always moves the lead once, and never twice. A standby that may have been cut off itself says so, and is outranked as before. It no longer says that after a takeover for a fault that heartbeats showed it.

We could not make the real programs fail again, so that this is what failed there is inferred.

## What is left

A standby that loses 90% of what is sent to it cannot tell that from a choked origin, since it still hears a child now and then. It takes the lead, and serves badly. Of five audiences, two lost frames, and three did before this change. None did at 80% or less.
