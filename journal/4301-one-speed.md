# 4301. One speed on televisions and in WebKit

**The problem.** The page chooses among seven speeds. By other players' bug reports, each change stutters in Safari, and older Samsungs go silent away from speed 1. None of that could be run here.

| Option | Judgement |
|---|---|
| Fewer and larger steps | A television would still go silent. |
| Speed 0, or a pause, while the buffer fills | One is a change of speed. The other cannot be told from the viewer's own. |
| Never correct | The buffer grows only to the worst gap so far, and the delay never comes down. |
| **Hold video back after a stall, and jump over a lasting surplus** | Chosen. It needs only appends and seeks. |

An element that has run dry gets nothing for 1.5 s, and then all that has gathered. If it has had over 2.5 s in hand throughout 20 s, it jumps to leave 1.5 s.
The core's `Pace` is not asked, since its target assumes that a player can creep towards it.

WebKitGTK played for 80 s over HTTP, 3.7 to 3.9 s behind, with 2.0 to 3.1 s in hand, and with no change of speed.

**What is left.** Rewinding still holds the hidden element at speed 0 during a seek. Televisions are known by their makers' objects or their user agents, since no feature marks them. Engines are known by features.
