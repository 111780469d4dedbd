# 5900. The checks of 0.7.0

They ran at `1d73da24`, on seed 23 and the debug profile, beside other work. The load was 90 to 390 on 32 cores, and for the first five minutes half of the machine's time was stolen. So a missed time proves little here, and a wrong byte proves as much as ever.

## `make promises`

It kept 132 of 146 promises, broke 10, and had no verdict on 4. [A second pass](../audit/promises/verdicts/1d73da24-seed-23-second-pass.txt) repeated ten runs on the same seed.

| Run | First pass | Second pass | Cause |
|---|---|---|---|
| `time_from_peers` | P163: after a pair's survivor restarted, all 36 apps stood still for over 23 s. With 0.6 it was 1 s. | Not run | They waited out an unknown lag, from the origin that they had been following. `4f11566b` has since fixed that. |
| `televisions` | P247: one newcomer of 32 got nginx's 502 | The same | Not traced |
| `restarts`, `full_restart` | P3, P4: one viewer in each played 97.6 and 98.6% | Kept | Not traced |
| `churn`, `slow_uplink`, `split`, `takeovers` | No verdict on times: the machine was too busy | Kept, but for P45: a spent origin had not exited after 20 s | Not traced |
| `api_faults` | P5 | Kept | The rig dated a generation by the copy on the hung disk |
| `rewinders` | P261, P266, P267 | Kept | The rig looked objects up by term, and their paths name the epoch |
| `recorded_match` | P131, P134 | Kept | The rig expected each folder to lack its downtime, and neither does now |

## `make audit`

Its parts ran one by one, and without the cases in `security`.

| Part | Kept | Failed |
|---|---|---|
| `near`, `far` | 37 of 37 | |
| `standby` | 16 of 20 | Offices decoded 84%, and screens moved for 94.9% of the time. A tab stood still for 3.0 s. A newcomer with no UDP waited 24 s. |
| `ladder` | 18 of 22 | The standby took over for nothing. Screens moved for 96.8%. Viewers played 97.3% beside the crowd. On slowed lines an app did not step up, and the tab stood still for 11.9 s. |
| `browsers` | 19 of 21 | Screens moved for 98.4%. Three Firefoxes that started together took 10 to 15 s. |
| `ailing` | 15 of 29 | Apps decoded 93%, offices 88%, Chromium 85% and Firefox 70%, and screens moved for 78%. Stills of 15 s followed a takeover and a slow uplink. A tab with no UDP never came back. Starts took up to 25 s. A Firefox stepped back one picture. |
| Attacks | 67 of 71, and the rest when repeated | `false_takeover` served browsers in 4.6 s. `idle_channels` opened too few. The two crowds at the edge showed no permits, and were mended. |
| Drills | 18 of 22 | With three offices at once, the worst browsers played 31 to 42%. One at a time, they played 100, 95 and 98%. `primary_moved` failed twice, and 0.6 passes it: its tape is a loop, so the takeover waits 28 s (known issue 4052). |

**`ailing` is not the machine's fault.** It ran again at a load of 53, with no delay line late, and kept 18 of 29. Apps decoded 92%, offices 90% and browsers 87%, and a newcomer took 35 s. No picture stepped back. Release 0.6 kept 99% for apps.

**The offices of `standby` were a real fault.** After one timeout, nginx asked the origin that does not sign an object first, for a minute. If they are parted, that one answers 409, and the edge served nothing. Here it did not follow the other, and nginx cached nothing, which by reading is because of its 404.
The first guess was that the record was right and the origins both broadcast. The rig had added the backfill's writes to the log's, since their files have the same names. `standby` was judged again from the same traces, and `ladder` was run again.

## Other inputs

Ten paid matches of 92 s ran with `origin` and `serve` pairs, trackers, nginx, ladders, backup encoders, B-frames, and 30 and 50 pictures a second, by SRT, RTMP and `send`. Servers were killed, paused and parted, and came back on old and empty disks.
Every picture showed its number, and was read from apps, ffmpeg, GStreamer, hls.js, a page that rewound, and each folder's export.

Either folder gave the same pictures, and lacked only the last 0.8 s before a disk was destroyed. No stranger got video. The caps and the budget held. The bill from the log was exact, and its estimate was 65 to 102% of it. Three answers were wrong, and have since been fixed:

- The bill of a whole server took the log's lines from before it began.
- `export` called the delay between two encoders video that was not recorded.
- After a takeover, the dashboard's rate for the edge was about ten times too high.

About 5,000 malformed POSTs to `/signal`, of two origins, a tracker and `serve`, crashed nothing. Bad framing got 400 or 413, a paid stream named no peer, and the apps that were watching skipped nothing.

## After the last fixes

Some of this ran again at `549ccb6a`, side by side, at a load of about 25 and with 18% stolen.

- **Six runs of `make promises`,** on seed 23: `time_from_peers`, `takeovers`, `televisions`, `rewinders`, `recorded_match` and `api_faults`. P163 is now kept. P45 and P247 broke again, and no other did.
- **Three of the paid matches.** Two gave nothing wrong. In the one with a ladder, GStreamer went back from 14.37 to 14.00 s, ten seconds before the first fault. And one folder's `export` failed on a file of off-air video that it had itself just written. That is fixed.
- **`a_third_rewinds_at_once`,** which had failed on the busy machine, passed. `match_with_faults_is_not_recorded_whole` was given too little time to end.
- **`make paired` against 0.6.0,** from seed 844501832: 53 of 54 passed, and 14 lines were unsure. `uplinks_fall_behind_a_weak_crowd` served 0.0201 less, as it had earlier.
