# What 5,000 drawn swarms found in 0.3

The soak's seeds from 2,000,000 were run at `4c583c38`, after the everyday families and every test had passed. All figures here are simulated.

## Two keyframes with one date

**Nine seeds broke promise 1:** a viewer lost 2 s and reported nothing. In each, the origin had been paused for 3 s, and the viewer changed rendition just after.

A backlog is dated by the earliest moment at which it can have come, so that it is never played late. All of it gets one date. Renditions are matched by the dates of their keyframes,
so a viewer that left one rendition at the backlog's first keyframe, and began another at its second, took them for the same. Each rule was sound, and they were written a release apart.

| Option | Why not |
|---|---|
| Date the second keyframe later | It might then be played late, against promise 2 |
| Do not mark it as a keyframe | Players reset their parsers by that mark |
| Let the viewer notice that dates have stood still | In some of the nine, the last play was from before the pause, and nothing had yet stood still |
| **The origin signs a mark on it, and a switch there is reported as a skip** | The report may be of nothing |

One more seed crashed the simulator itself. A tracker's signal to the origin was quicker than any packet was thought to be.

## Two pictures shown twice

New seeds then found two breaks of promise 2, each of under a second and each at a takeover.

- A browser read the origin's clock while the network stood still for 1.5 s. Any reading's error was taken as a second at most, so it dated a keyframe too early, and played it again from the standby.
- A viewer missed a keyframe and played the generation after it. It then changed rendition at that same keyframe, under an allowance for skew that was meant for a later one.

Both are mended. Each new range of seeds has found about one such case in 5,000, always where dates stand in for identity. Numbering keyframes alike in both origins would end that, if their encoders allowed it.

## Thirteen missed promise 3

Release 0.2 had 21, and we wanted at most 2. All thirteen are at 2 Mbit/s with a swing of 0.3, and those that we looked into share their uplinks with TCP. So we tried each idea on the 420
such swarms among 8,000 seeds.

| | Under 0.99 | Under 0.97 | `served` | TCP's share |
|---|---|---|---|---|
| As it was | 22 | 9 | 0.9900 | 0.85 |
| **An input that outruns its declared rate is priced at its mean** | 20 | 8 | 0.9916 | 0.85 |
| And a viewer keeps half its line beside TCP, not two fifths | 23 | 9 | 0.9918 | 0.84 |
| And it takes its line back at once when the transfer ends | 21 | 7 | 0.9920 | 0.85 |
| And lulls in the transfer do not lower what it keeps (`1b3a2185`; 406 swarms) | 19 | 5 | 0.9922 | 0.83 |
| Shedding after 3 s, not 8 | 24 | 9 | 0.9912 | 0.85 |

The worst swarm began with a scene of 5 Mbit/s. That made the origin disbelieve the declared rate, and fall back on a rule that adds three deviations to a young mean. Viewers then starved through
a quiet minute, with uplinks that were idle but fully booked. That is mended.

**The wrong guess.** A trace showed viewers beside TCP keeping a tenth of their lines, where [the design](163-beside-a-transfer.md) says two fifths. That is a real flaw, and we were sure that it was the cause.
Mending it found more upload, admission spent that on more viewers, and the same scenes overran them. We took it out again, since it would also need proving on the kernel's queues.

**What is left.** After [the later changes](240-room-for-a-busy-scene.md) 19 of the 5,000 miss, so this is hardly better than in 0.2. In the two that we traced, a scene runs at about one and a half times the mean for over ten seconds, and needs more than viewers offer. With a ladder they do step down, but most of them at once, and the lower
swarm takes 8 s to grow to that size. Parents that served their older children first would be the next thing to try.

That guess was wrong too. Entries [245](245-stepping-down-together.md) and [247](247-a-reserve-in-shared-lines.md) found the two causes.
