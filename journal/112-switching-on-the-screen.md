# 112: Switching, as seen on the screen

## The problem

Switching was smooth in the simulator. Then real Chromium, Firefox and mpv watched a ladder of 2, 1 and 0.5 Mbit/s, with a keyframe
every 2 s, behind the kernel's token bucket, which fell from 10 to 1 Mbit/s and recovered 15 s later. At `7f8c05c`:

| | Steps down in | Stands still for | Is back at the top in |
|---|---|---|---|
| Wanted | 8 s | 2 s | 30 s |
| Chromium | 6.6 s | 4.7 s | 18 s |
| Firefox, twice | 9.1 and 10.0 s | 6.9 and 7.9 s | 23 and 24 s |

## Three causes

1. **The downlink's capacity is a maximum over 2.1 s,** so it takes that long to fall, and a tab has 1.7 s in hand. Choosing a
   rendition now uses only the present spell of saturation, once that has lasted two intervals. The receive budget is unchanged.
2. **The new rendition began by fetching its past,** from the keyframe after the last picture shown. On a line with little to spare, that
   looked like saturation, the lanes were cut, and the live stream was lost too. It now starts from a keyframe at most 0.75 s
   old, or else the next, and plays it at once. Losing a second or two of the match is better than standing still for five.
3. **A shaper's burst passed for recovery.** Five packets at any speed were taken for a faster line. The trial that followed failed,
   and doubled the wait for the next. A train of twelve outlasts this bucket of 5 kB. One of over 10 kB would still mislead it.

## A native viewer has less in hand

Near the origin it plays 0.6 s behind. The longest pause in seconds, with the fall at evenly spread moments between keyframes:

| Intervals | Oldest keyframe | Judged by | Runs | Median | Worst | Over 2 s |
|---|---|---|---|---|---|---|
| 3 | 0.5 s | A decoder with no buffer | 6 | 1.7 | 7.8 | 2 |
| 3 | 1 s | The same | 6 | 1.9 | 2.5 | 1 |
| 2 | 1 s | The same | 6 | 1.5 | 2.1 | 1 |
| 2 | 0.75 s | The same | 25 | 1.8 | 2.5 | 5 |
| 2 | 0.75 s | mpv | 16 | 1.5 | 2.5 | 3 |
| The same, at least 1.2 s behind, and starting at once | | mpv | 25 | 1.0 | 1.7 | 0 |

I guessed that a real player's buffer would hide the difference, and it did not. So a viewer of a ladder now keeps 1.2 s in hand, which
in a real swarm most do anyway. The pause of 7.8 s was seen once, and its cause was not found.

At `4cfbb86`, in one run: down in 2.6, 2.2 and 2.2 s for Chromium, Firefox and mpv; still for 0.7, 0.2 and 0.7 s; up in 6.5, 5.5 and 3.1 s.
Those viewers were fed by the origin, with no loss and no delay. On three small simulated ladders, on two seeds each, `served` went from 0.980 to
0.976, `on_time` from 0.9975 to 0.9986 and `stalled` from 1.2% to 0.9%, which is all less than the seeds differ by.

## HLS

A viewer receives one rendition at a time, and a player on the home network measures only that network.

| Option | Judgement |
|---|---|
| Fetch whichever variant is asked for | Players try several as they start, and always end at the top, whatever the line can carry |
| List one variant | Nobody at a television can pin a quality |
| List all, give each the same segments, and follow a lasting choice of a lower one | The top means "automatic", and a menu works within seconds |

We took the last. A variant's segments are therefore not always of its rate.
