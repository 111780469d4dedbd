# 4651. Sending again

**The problem.** OBS sends to one address, and no server can recover what it never sent. The guide's ffmpeg command fed two origins, but dropped what one missed. A lone origin's restart cost viewers 39, 77 and 61 frames.

`swarmcast send` keeps 30 s. What it does on reconnecting depends on what the origin remembers.

## How a feed goes on

| Option | Verdict |
|---|---|
| Plain RTMP, from the last keyframe | The origin takes each connection for a new encoder. It waits up to 2 s to see how old the backlog is, and goes on only at a keyframe. A pipe of MPEG-TS would need converting. Not built. |
| **A feed: bytes in any container, with a name** | Chosen. The origin says how many it has. After a broken link the same session goes on from that byte, so nothing behind the listener can tell. It uses the RTMP port, its key and its TLS. |
| SRT | It has its own resending, for a few seconds, and none across connections. We have no caller for it. |

An origin that has forgotten the feed is sent it from the keyframe before what it had confirmed 2 s earlier, since its log is a little behind that. The offer says how old that keyframe is, so the backlog is dated at once.

## The restart

An origin that had such a feed, and returns within the delay bound on the same clock, follows the end of its own log as a standby would. When the input [reaches that end](4650-cuts-by-content.md), it signs on in a new term. Any other drops all that it may have been sent before, and begins an epoch at the next keyframe.

Every origin could begin that way, whatever its encoder. But other encoders never send again, so the attempt could only fail.

The saved input has the overlap twice. Continuing the old session at its offset would avoid that, but would change what the records mean to the copy, the covers and the export. So one feed's sessions share half of their ids, and the export keeps one copy of each group. Equal pictures and timestamps alone would not do, since an encoder may play one file twice.

## What each step gave

`restart_behind_send_loses_frames.py` kills the origin twice in 650 pictures, for 1 s and for 2.5 s. Two apps watch, on loopback. Each row is one run.

| | Played twice | Lost | Exported twice |
|---|---|---|---|
| Sending again, and nothing else | 124 | 0 | 134 |
| With the export's rule, and the new term | 124 | 0 | 0 |
| With true dates for an origin's first source | 0 | 0 | 0 |

## Wrong guesses

- That the export would see the overlap by itself. It joined two folders, but wrote one as it read it.
- That a stated date would stand. No source's dates may go back before those of the last, and with no last source that floor was the present.

## Not tried

Catching up is not paced, so on a thin uplink it shares the line with the other origin's feed as TCP sees fit.
