# 1501. Joining two runs by their pictures

**The problem.** Two parted origins both broadcast, and afterwards each copies the other's run. Rewind played one run to its end and then the next from its start, so the whole time of the split came twice.
[1442](1442-each-origin-copies-the-window.md) had left it so. A test with three overlapping runs shows it.

| Design | Judgement |
|---|---|
| Cut the later run by date | Two runs' dates agree only to a few seconds, so each takeover could lose that much more. A clock that is a minute out would lose a minute. |
| **Join them at the last keyframe that both have** | Keyframes are already named by their content, for live viewers. With no shared name nothing is cut, so nothing can be lost. |

The run that gave way broke off inside a group. So a viewer changes run before that group, and gets it whole from the other. One who has had the broken group goes on at the next.
A clip that is shown twice has the same names, so they count only if the dates are within 10 s.

**What is left.** Origins with an encoder each share no names, and still repeat the passage. HLS has [an index of its own](1421-one-playlist-through-a-takeover.md), which this does not touch. It was tested on logs, and not on parted processes.
