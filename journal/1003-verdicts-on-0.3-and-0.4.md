# 1003. The verdicts on releases 0.3 and 0.4

The list of promises and its two pages used to carry this history.

## Checks on the way to 0.4

| Commit | Seed | Result |
|---|---|---|
| `ab915a62` (0.3.0) | [7](../audit/promises/verdicts/ab915a62-seed-7.txt) | 23 of 82 broken: P2, P3, P4, P9, P10, P13, P17, P24, P25, P27, P28, P32, P42, P45, P50, P51, P55, P58, P61, P75, P78, P110 and P111 |
| `8c3401b3` | [8](../audit/promises/verdicts/8c3401b3-seed-8.txt) | 9 of 80 broken: P3, P4, P13, P24, P25, P27, P28, P51 and P55. `cross_traffic` failed by a fault of the rig, so P19 and P31 have no verdict. Run alone once that was fixed, it kept both. |
| `2ae0c91e` | [9](../audit/promises/verdicts/2ae0c91e-seed-9.txt) | 10 of 82 broken: P3, P4, P24, P25, P27, P28, P32, P50, P51 and P55. P32 and P50 were each broken for one viewer. |
| `74f26477` | [10](../audit/promises/verdicts/74f26477-seed-10.txt) | 4 of 82 broken: P3, P25, P51 and P55. Under a weak crowd, earlier viewers played 100%, but the newcomers who had been let in played 79%. |
| `1554e105` | [11](../audit/promises/verdicts/1554e105-seed-11.txt) | 2 of 91 broken: P3 and P4. In `full_restart`, two single viewers played 97.5% and 98.1%, and the swarm 99.96%. |
| `42073856` | [12](../audit/promises/verdicts/42073856-seed-12.txt) | 4 of 91 broken: P3, P32, P55 and P77. In each of six runs, one viewer played 97.9 to 99.0%. The dashboard's median delay was 0.85 s, where 0.77 was measured. The machine was not idle: three of the audit's broadcasts ran beside it, at a load of up to 48 on 32 cores. |
| `bfcd9d7a` | [13](../audit/promises/verdicts/bfcd9d7a-seed-13.txt) | 2 of 91 broken: P3 and P55, each time for one viewer. In `sizing`, one played 98.8%: it lost the 0.9 s from the end of its own cut to the next keyframe. In `ladder`, one on a slow connection played 93.9%: it lost 4.6 s after waking from a pause. |

## Promises that the first four checks did not try

These were each tried once, at `e351588f`, on seed 1 and a busy machine. **None of these runs broke a promise.** The runs of `check_promises` that are named here are now part of a whole check, except `two_releases`.

| Promise | Tried by | What was seen |
|---|---|---|
| P7, P11, P22 | `players` | `/stream.ts` gave the input's bytes, beside a second player that was stopped for 30 s. That one rejoined at a keyframe. |
| P21, P35, P64 | `players` | `--lan` served a private address and refused a public one. A relay exited with 0 at the end. `--cap` won over the file. |
| P36, P92 | `building` | 2.9 copies came in for 16 apps, which shared one machine. No viewer elsewhere logged its private address, or sent to it. |
| P39, P47 | `renamed` | Viewers and a relay followed an origin that was rebuilt under its name. Newcomers played with the standby's name gone. |
| P40, P72, P79 | `deaf_log` | A blocked standard error cost no video. On a full disk the origin said so and exited, and its log was intact. No power was cut. |
| P41, P83, P85 | `encoders` | A wrong SRT passphrase was refused. The picture stood for 1.4 s when ffmpeg was killed, and 8.6 s when it hung. It moved 1.8 s after the encoder's return. `--end-after` worked. |
| P48 | `two_releases`, with `OTHER_RELEASE` naming a build of 0.3.0 | Half of 22 apps and the standby were 0.3.0, on a free stream. Each origin took over from the other within 1.5 s. |
| P52, P93 | `lying_edge` | Six damaged objects and six old ones cost no video. |
| P93, P97, P98 | `polluted` | Beside five polluters, 20 viewers played everything, and banned only those. P98 is [broken on a very small origin](840-polluters-who-come-first.md). |
| P88, P91, P102, P105, P106 | [A script for Chromium](../audit/cases/promises/what_a_page_promises.mjs) | Withdrawing consent closed every peer connection, and `destroy()` left nothing open. There was no fallback for a bad ticket, and no link in the diagnostics. It does not try upload limits, or the tracker's forgetting. |

## Runs of the audit

| Code | Run | Result |
|---|---|---|
| `e2d6c728` (0.3) | All, on seed 1 | 126 of 128 checks, all 66 attacks and all 21 drills were kept. But that audit had been [eased after its first failing runs](462-undoing-what-was-eased.md), and has since been put back. Three of the four runs before it had broken promise 4, two of them promise 3 too. That release's copy of this page lists them |
| `42073856` | Three broadcasts, on seed 2 and a busy machine | `ladder` and `browsers` had only known issues. In `ailing`, offices played 96%, and [took 15 s to resume](910-refused-by-the-origin-beside-a-sound-edge.md) after the origin's processor was starved |
| `bfcd9d7a` | The broadcasts, on seed 1 | 127 of 129 checks were kept. A waking browser showed a picture 14.7 s old, and one app skipped until 11.1 s after a slow uplink had recovered |

## Each promise in 0.3

**The verdicts on this page are those of release 0.3. Of 130 promises, 81 were broken, 33 kept and 16 not checked.** A promise counts as broken if any part of it is.
Quotations are from the documents of that release too. Only the lines that begin with **Since** speak of release 0.4.
[Later verdicts](../audit/promises/README.md#verdicts) are kept with their commits, and [the known issues](../docs/known-issues.md) say what is still broken.

- **Kept** means that it was tried on real processes, and held. *Not checked in 0.3* names the project's own test that claims it, if there is one.
- A *narrowing* is a place where a document excuses something that the promise does not. It is noted, but the promise is judged whole.
- Names such as `churn` are runs of [`check_promises`](../audit/promises/README.md), which uses apps only, and no browsers.
- A line "*Broken in 0.3*, as shown by" gives evidence that `check_promises` does not repeat, mostly [a script](../audit/cases/README.md). Above such a line, "held" says only what its own runs saw.
- **Since** names the main entries of [the journal](README.md) that give the causes, and the fixes or the attempts. It is not a verdict.
  **Still open** sums up the known issues that bear most on the promise. Where the two differ, believe the known issues.

### The five, in their original words

- **P1.**
  - Narrowed in 0.3: plain HLS players and a site's fallback have none of it (docs/promises.md).
  - Held for apps, in all runs: every output byte is in the input, and every play equals a generation of the log, whose hash and (one in 25) signature were checked independently. No corrupt packets were sent. For "reported", see P6.
  - *Broken in 0.3*, as shown by: [decode_error_stops_playback](../audit/cases/browser/decode_error_stops_playback.mjs).
  - **Since:** journal [372](372-a-damaged-frame-is-not-a-pause.md).
- **P2.**
  - Narrowed in 0.3: "if handing it over is held up for more than half a second" (README.md, Limits); a browser as it wakes; HLS players; one late piece on Windows (docs/viewer/platforms.md).
  - Order: held in all runs. Age: *Broken in 0.3* in one case. A viewer stopped between its check and its write played video 12.6 to 15.9 s old, 8 times of 8 (`late_play`; [stopped_viewer_plays_late](../audit/cases/promises/stopped_viewer_plays_late.py)). Otherwise the oldest play was under 8 s.
  - *Broken in 0.3*, as shown by: [paused_origin_dates_backlog_as_fresh](../audit/cases/media/paused_origin_dates_backlog_as_fresh.py); a clock that stood still; [late_write_counts_as_played](../audit/cases/viewer/late_write_counts_as_played.py); [old_video_plays_after_sleep](../audit/cases/browser/old_video_plays_after_sleep.mjs); [lost_track_freezes_picture](../audit/cases/browser/lost_track_freezes_picture.mjs); [tab_opened_in_background_shows_old_video](../audit/cases/browser/tab_opened_in_background_shows_old_video.mjs); [old_picture_stays_outside_the_stage](../audit/cases/browser/old_picture_stays_outside_the_stage.mjs), [busy_page_leaves_old_picture](../audit/cases/browser/busy_page_leaves_old_picture.mjs), [slow_decoder_shows_old_picture](../audit/cases/browser/slow_decoder_shows_old_picture.mjs); [seek_back_replays_old_video](../audit/cases/browser/seek_back_replays_old_video.mjs); a browser's old picture as it wakes ([journal 239](239-a-storm-with-shared-addresses.md)); a write that is held up ([journal 23](23-late-plays.md)).
  - **Since:** journal [312](312-a-clock-that-stood-still.md), [345](345-an-encoder-after-the-origins-pause.md), [373](373-the-age-of-the-frame-on-screen.md), [374](374-when-the-sound-stops.md), [378](378-a-write-that-is-cut-off.md), [383](383-an-animation-that-never-ran.md), [590](590-an-origin-that-was-frozen.md), [701](701-a-twin-for-picture-in-picture.md). **[Still open](../docs/known-issues.md):** old pictures in picture-in-picture and as a browser wakes; a write held up in the kernel; frozen virtual machines; a backlog on a link with nothing to spare.
- **P3.**
  - Narrowed in 0.3 (docs/promises.md): "judged over all viewers together"; only viewers' faults count as "nodes"; a generation is due only at a viewer that has begun to play and is left alone for the next 8 s; 2 s before to 5 s (edge only: 10 s) after a server's fault is excused; six cases are "known to fail".
  - With only viewers' faults and a swarm that has room (`churn`, `sizing`, `cross_traffic`, `slow_lines`): held, at 99.99% or more together, and for each viewer. *Broken in 0.3* for viewers behind symmetric NATs (81 to 82%, `symmetric`), newcomers who had begun to play (60 to 89%, `crowd`, `quiet_leases`), homes after the cap is lowered (14 to 23%, `cap_cut`), and single viewers in `ladder`, `edge_takeover`, `split` and `moves` (88 to 98%). See [quiet_leases_overbook_edge](../audit/cases/promises/quiet_leases_overbook_edge.py), [lowered_cap_lets_leases_starve_swarm](../audit/cases/promises/lowered_cap_lets_leases_starve_swarm.py), [quiet_leases_starve_swarm](../audit/cases/promises/quiet_leases_starve_swarm.py), [weak_crowd_harms_watchers](../audit/cases/promises/weak_crowd_harms_watchers.py), [strict_nat_skips_in_busy_scene](../audit/cases/promises/strict_nat_skips_in_busy_scene.py), [strict_nat_loses_its_place](../audit/cases/promises/strict_nat_loses_its_place.py), [takeover_drops_edge_viewers](../audit/cases/promises/takeover_drops_edge_viewers.py), [trial_of_better_rendition_skips](../audit/cases/promises/trial_of_better_rendition_skips.py).
  - *Broken in 0.3*, as shown by: [leases_too_small_after_a_start](../audit/cases/storage/leases_too_small_after_a_start.py); [no_peers_viewers_dark_after_lower_epoch](../audit/cases/storage/no_peers_viewers_dark_after_lower_epoch.py); [cut_off_standby_takes_over](../audit/cases/storage/cut_off_standby_takes_over.py), [paused_standby_takes_over](../audit/cases/storage/paused_standby_takes_over.py); [slow_uplink_no_takeover](../audit/cases/storage/slow_uplink_no_takeover.py); [lowered_cap_starves_lease_holders](../audit/cases/storage/lowered_cap_starves_lease_holders.py); one late answer stalling later pulls; a clock that stood still; [overbooked_origin_starves_dependants](../audit/cases/viewer/overbooked_origin_starves_dependants.toml); a longer route taken for a queue; [dead_edge_counts_as_source](../audit/cases/viewer/dead_edge_counts_as_source.toml); a slow server blamed on the viewer's connection; [strays_in_turn_stop_the_broadcast](../audit/cases/security/strays_in_turn_stop_the_broadcast.py); [panel_followers_freeze_the_origin](../audit/cases/security/panel_followers_freeze_the_origin.py); [finished_handshakes_starve_the_stream](../audit/cases/security/finished_handshakes_starve_the_stream.py); [text_message_freezes_peer](../audit/cases/browser/text_message_freezes_peer.mjs); [still_picture_cheapens_leases](../audit/cases/swarm/still_picture_cheapens_leases.py); [restart_gives_leases_to_the_queue](../audit/cases/swarm/restart_gives_leases_to_the_queue.py); [shortage_stops_everyone](../audit/cases/swarm/shortage_stops_everyone.py); [tracker_ignores_the_reserve](../audit/cases/swarm/scenarios/tracker_ignores_the_reserve.toml), [edge_waives_the_reserve](../audit/cases/swarm/scenarios/edge_waives_the_reserve.toml); busy scenes in the soak's small swarms; [smaller_ladder_strands_viewers](../audit/cases/operations/smaller_ladder_strands_viewers.py); [undeclared_bitrate_sheds_viewers](../audit/cases/record/undeclared_bitrate_sheds_viewers.py); [hiccup_in_a_full_swarm](../audit/cases/record/hiccup_in_a_full_swarm.toml); edge viewers told that their connection is too slow ([journal 247](247-a-reserve-in-shared-lines.md)); a crowd that steps down together ([journal 245](245-stepping-down-together.md)); an origin that overbooks in a busy scene ([journal 244](244-after-a-slow-uplink.md)); a few browsers on a small origin ([journal 216](216-one-ledger.md)); offices through an outage of the edge; connections that barely carry the stream ([journal 157](157-slow-lines.md)); skips under `--when-full soften` ([journal 242](242-softening.md)); leases lost at a takeover ([journal 237](237-ailing-servers.md)); an outage of the edge; upload that falls for over 8 s ([journal 83](83-shedding-and-supply.md)); a browser beside a BBR upload ([journal 190](190-a-browser-on-a-shared-line.md)); neighbours that frame a browser ([journal 196](196-buildings-and-insiders.md)); an undeclared bitrate ([journal 217](217-a-steady-price.md)).
  - **Since:** journal [310](310-one-late-answer.md), [342](342-our-own-silence.md), [400](400-one-price.md), [401](401-a-place-is-kept.md), [403](403-a-lowered-cap.md), [404](404-the-same-reserve-everywhere.md), [410](410-an-overbooked-origin.md), [500](500-the-newest-go-first.md), [520](520-a-reserve-on-scarce-paths.md), [521](521-a-scarce-place-is-kept.md), [583](583-an-origin-that-reaches-nobody.md), [720](720-servers-overbooked-in-a-busy-scene.md), [941](941-the-keyframe-before-a-return.md). **[Still open](../docs/known-issues.md):** nearly all of "Skips and lost places", and some attacks.
- **P4.**
  - Narrowed in 0.3: a weak crowd before the first busy scene, a separate tracker, and `--when-full soften` may harm current viewers (docs/promises.md); one burst from a full TCP port, floods off Linux, and requests to an HLS upstream are outside the cap (docs/security.md, platforms.md, hls.md).
  - The cap: held in all runs; the fullest second held 96% at most. No harm to current viewers: *Broken in 0.3*. They played 39 to 61% (`quiet_edge`), 87 to 100% (`quiet_leases`), 83 to 85% (`crowd`) and 88 to 96% (`crowd_tracker`), against 100% with no newcomers. See [quiet_leases_overbook_edge](../audit/cases/promises/quiet_leases_overbook_edge.py), [quiet_leases_starve_swarm](../audit/cases/promises/quiet_leases_starve_swarm.py), [weak_crowd_harms_watchers](../audit/cases/promises/weak_crowd_harms_watchers.py). With a steady rate it held, through restarts and takeovers too (`full_*`, `kickoff`).
  - *Broken in 0.3*, as shown by: [leases_too_small_after_a_start](../audit/cases/storage/leases_too_small_after_a_start.py); [exit_resets_break_the_cap](../audit/cases/storage/exit_resets_break_the_cap.py); [lowered_cap_starves_lease_holders](../audit/cases/storage/lowered_cap_starves_lease_holders.py); [strays_in_turn_stop_the_broadcast](../audit/cases/security/strays_in_turn_stop_the_broadcast.py); [burst_from_a_full_port_exceeds_the_cap](../audit/cases/security/burst_from_a_full_port_exceeds_the_cap.py), [syn_pulses_exceed_the_cap](../audit/cases/security/syn_pulses_exceed_the_cap.py); [still_picture_cheapens_leases](../audit/cases/swarm/still_picture_cheapens_leases.py); [restart_gives_leases_to_the_queue](../audit/cases/swarm/restart_gives_leases_to_the_queue.py); [shortage_stops_everyone](../audit/cases/swarm/shortage_stops_everyone.py); [tracker_ignores_the_reserve](../audit/cases/swarm/scenarios/tracker_ignores_the_reserve.toml), [edge_waives_the_reserve](../audit/cases/swarm/scenarios/edge_waives_the_reserve.toml); [crowd_lowers_the_rendition](../audit/cases/swarm/crowd_lowers_the_rendition.py); [relay_stays_paid_after_tickets_are_dropped](../audit/cases/operations/relay_stays_paid_after_tickets_are_dropped.py); [undeclared_bitrate_sheds_viewers](../audit/cases/record/undeclared_bitrate_sheds_viewers.py); a few browsers on a small origin ([journal 216](216-one-ledger.md)); symmetric NATs losing their places ([journal 79](79-scarce-paths.md)); 115 viewers shed in `short.toml`; a weak crowd before the first busy scene ([journal 240](240-room-for-a-busy-scene.md)); skips under `--when-full soften` ([journal 242](242-softening.md)); an undeclared bitrate ([journal 217](217-a-steady-price.md)).
  - **Since:** journal [280](280-replies-are-limited-by-group.md), [285](285-room-for-one-reply-each.md), [286](286-a-limit-in-the-kernel.md), [400](400-one-price.md), [401](401-a-place-is-kept.md), [402](402-an-undeclared-rate.md), [403](403-a-lowered-cap.md), [404](404-the-same-reserve-everywhere.md), [409](409-a-lull.md), [500](500-the-newest-go-first.md), [760](760-yielding-before-leaving.md), [761](761-a-reserve-too-late-and-a-wait-too-long.md). **[Still open](../docs/known-issues.md):** crowds and busy scenes that harm earlier viewers; pulses of SYNs where the kernel's limit is not set.
- **P5.**
  - **Kept** in all runs: no play came before its sync returned, with syncs slowed and stalled, and no number was used twice over own, old and empty disks, takeovers and a clock set back. Links are encrypted, so "sent" is judged by "played". No power was cut.

### Playing, natively

- **P6.**
  - Held for every gap between two plays, in all runs. *Broken in 0.3* for a viewer who is sent back to the queue and stays there: 19 in one `crowd` never reported what they missed from then on. See [queued_viewer_never_ends](../audit/cases/promises/queued_viewer_never_ends.py).
  - *Broken in 0.3*, as shown by: the Rust library's callbacks after `stop`, and its silence about what a slow consumer missed.
  - **Since:** journal [348](348-everyone-hears-of-the-end.md), [379](379-the-librarys-callbacks.md).
- **P7.**
  - Held in all runs, and in `late_play`.
  - *Broken in 0.3*, as shown by: [paused_http_player_is_disconnected](../audit/cases/media/paused_http_player_is_disconnected.py).
  - **Since:** journal [448](448-a-paused-http-player.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P8.**
  - Held in `late_play`: 3.6 s at most, with a bound of 4. But see P2.
  - *Broken in 0.3*, as shown by: [page_ignores_max_delay](../audit/cases/browser/page_ignores_max_delay.mjs).
  - **Since:** journal [373](373-the-age-of-the-frame-on-screen.md). **[Still open](../docs/known-issues.md):** as for P2.
- **P9.**
  - Narrowed as P2.
  - *Broken in 0.3* as P2 is. Held for pauses, cuts and stopped players at random moments.
  - *Broken in 0.3*, as shown by: a clock that stood still; [late_write_counts_as_played](../audit/cases/viewer/late_write_counts_as_played.py); a write that is held up ([journal 23](23-late-plays.md)).
  - **Since:** journal [312](312-a-clock-that-stood-still.md), [378](378-a-write-that-is-cut-off.md). **[Still open](../docs/known-issues.md):** a write held up in the kernel; a virtual machine whose clocks all stood still.
- **P10.**
  - docs/spec/roles.md says only SHOULD for a takeover.
  - *Broken in 0.3* if the standby's feed lags: with 1.2 s, every viewer played 0.8 s twice, in 4 runs of 4 (`lagging_feed`; [lagging_standby_repeats_video](../audit/cases/promises/lagging_standby_repeats_video.py)). Held with level feeds, and over changes of rendition.
  - *Broken in 0.3*, as shown by: [delayed_feed_repeats_at_takeover](../audit/cases/storage/delayed_feed_repeats_at_takeover.py), [catching_up_origin_replays_video](../audit/cases/storage/catching_up_origin_replays_video.py); a browser's picture going back when the standby's feed is 1.2 s behind; a keyframe played twice ([journal 241](241-the-soak-again.md)).
  - **Since:** journal [344](344-knowing-a-keyframe-by-its-content.md), [582](582-a-lag-that-nobody-knows.md), [588](588-two-encoders.md), [742](742-two-low-latency-encoders.md). **[Still open](../docs/known-issues.md):** a standby with its own encoder, whose lag cannot be seen; an origin that was frozen.
- **P11.**
  - Held for `--output`, in all runs. `/stream.ts` was not compared.
  - *Broken in 0.3*, as shown by: [keyframes_not_recognised](../audit/cases/media/keyframes_not_recognised.py).
  - **Since:** journal [432](432-keyframes-not-recognised.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P12.**
  - Held in all runs.
  - *Broken in 0.3*, as shown by: [paused_origin_dates_backlog_as_fresh](../audit/cases/media/paused_origin_dates_backlog_as_fresh.py).
  - **Since:** journal [345](345-an-encoder-after-the-origins-pause.md), [584](584-a-backlog-that-shrinks-slowly.md), [741](741-a-backlog-kept-through-a-freeze.md). **[Still open](../docs/known-issues.md):** a backlog that is taken for new video.
- **P13.**
  - Narrowed in 0.3: a viewer that is cut off until the swarm has gone waits for ever (docs/security.md).
  - Held for those who are playing (`churn`, `lagging_feed`). *Broken in 0.3* for everyone in the queue, who never exit, in 6 runs of 6 (`crowd`; [queued_viewer_never_ends](../audit/cases/promises/queued_viewer_never_ends.py)).
  - *Broken in 0.3*, as shown by: [queued_viewer_misses_the_end](../audit/cases/viewer/queued_viewer_misses_the_end.py); [stalled_disk_loses_the_end](../audit/cases/storage/stalled_disk_loses_the_end.py).
  - **Since:** journal [348](348-everyone-hears-of-the-end.md), [354](354-telling-the-queue-unasked.md). **[Still open](../docs/known-issues.md):** a viewer that is cut off until the origin has exited.
- **P14.**
  - **Kept** (`churn`), at 250kbit and 2Mbit.
- **P15.**
  - **Kept** (`churn`): 29 kbit/s, with `--peers take`.
- **P16.**
  - **Kept** (`churn`).
- **P17.**
  - Admitted in 0.3: a false "too slow" for edge viewers.
  - *Broken in 0.3* in 3 runs of 3 of `cap_cut`: viewers with unlimited downlinks were told that their connection is too slow, when the origin had no room ([lowered_cap_lets_leases_starve_swarm](../audit/cases/promises/lowered_cap_lets_leases_starve_swarm.py)). Held in `slow_lines`, `symmetric`, `far_edge` and `tickets`.
  - *Broken in 0.3*, as shown by: a clock that stood still; [queued_viewer_misses_the_end](../audit/cases/viewer/queued_viewer_misses_the_end.py); a slow server blamed on the viewer's connection; edge viewers told that their connection is too slow ([journal 247](247-a-reserve-in-shared-lines.md)).
  - **Since:** journal [312](312-a-clock-that-stood-still.md), [348](348-everyone-hears-of-the-end.md), [403](403-a-lowered-cap.md), [542](542-a-slow-server-is-not-a-slow-line.md). **[Still open](../docs/known-issues.md):** a forged word that the swarm is full.
- **P18.**
  - **Kept** (`slow_lines`): all 18 were told, and played again by themselves.
- **P19.**
  - **Kept** at the median, against the kernel's TCP (`cross_traffic`): TCP had 64% of the uplink, and 44% in a busy scene. On the worst line it had 31% and 6%. Deep buffers were not tried.
- **P20.**
  - **Kept** (`settings`): the picture stood still for about 1 s.
- **P21.**
  - **Kept** (`settings`). `--lan` was not tried.
  - **Since:** more of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P22.**
  - **Kept** for one stopped player on `--output` (`late_play`). Several players were not tried.
  - **Since:** more of it was [tried later](#promises-that-the-first-four-checks-did-not-try).

### Admission, reach and the cap

- **P23.**
  - Held in `crowd`, `edge_takeover` and `servers`.
  - *Broken in 0.3*, as shown by: [two_neighbours_are_a_crowd](../audit/cases/swarm/scenarios/two_neighbours_are_a_crowd.toml).
  - **Since:** journal [408](408-two-neighbours.md). **[Still open](../docs/known-issues.md):** viewers who wait beside idle upload or an idle edge.
- **P24.**
  - Narrowed in 0.3: not the first long scene; not with a separate tracker (docs/promises.md).
  - *Broken in 0.3* before the first busy scene (`crowd`) and with a separate tracker (`crowd_tracker`), in every run. See [weak_crowd_harms_watchers](../audit/cases/promises/weak_crowd_harms_watchers.py). Held once the origin's own tracker has seen such a scene (`crowd_again`), and beside a standby (`full_takeover`, steady rate).
  - *Broken in 0.3*, as shown by: [tracker_ignores_the_reserve](../audit/cases/swarm/scenarios/tracker_ignores_the_reserve.toml), [edge_waives_the_reserve](../audit/cases/swarm/scenarios/edge_waives_the_reserve.toml); a weak crowd before the first busy scene ([journal 240](240-room-for-a-busy-scene.md)); a separate tracker's lack of a reserve ([journal 240](240-room-for-a-busy-scene.md)).
  - **Since:** journal [404](404-the-same-reserve-everywhere.md), [409](409-a-lull.md), [761](761-a-reserve-too-late-and-a-wait-too-long.md), [763](763-what-a-separate-tracker-lacked.md). **[Still open](../docs/known-issues.md):** a weak crowd before the first busy scene.
- **P25.**
  - Narrowed in 0.3: "If much of the upload vanishes at once, everyone's picture may skip for a while" (README.md).
  - *Broken in 0.3* in 2 runs of 2 (`servers`): when a second relay of three was killed, all 15 earliest viewers skipped (82 and 86% together), and nobody was queued for about 15 s.
  - *Broken in 0.3*, as shown by: [shortage_stops_everyone](../audit/cases/swarm/shortage_stops_everyone.py); [undeclared_bitrate_sheds_viewers](../audit/cases/record/undeclared_bitrate_sheds_viewers.py); upload that falls for over 8 s ([journal 83](83-shedding-and-supply.md)); an undeclared bitrate ([journal 217](217-a-steady-price.md)).
  - **Since:** journal [402](402-an-undeclared-rate.md), [500](500-the-newest-go-first.md), [503](503-a-scene-that-buffers-absorb.md), [760](760-yielding-before-leaving.md), [765](765-skips-in-a-short-scene.md). **[Still open](../docs/known-issues.md):** earlier viewers who skip or are queued, and the newest who skip in a short scene.
- **P26.**
  - Narrowed in 0.3: browsers and strict NATs give less.
  - **Kept** (`sizing`, `churn`).
- **P27.**
  - Narrowed in 0.3: a few lose their places to a crowd (docs/promises.md).
  - *Broken in 0.3* in 2 runs of 2 (`symmetric`): those who were let in played 81 and 82%, and some lost their places for good after a short cut. See [strict_nat_skips_in_busy_scene](../audit/cases/promises/strict_nat_skips_in_busy_scene.py), [strict_nat_loses_its_place](../audit/cases/promises/strict_nat_loses_its_place.py). Those who were refused were told why.
  - *Broken in 0.3*, as shown by: [overbooked_origin_starves_dependants](../audit/cases/viewer/overbooked_origin_starves_dependants.toml); symmetric NATs losing their places ([journal 79](79-scarce-paths.md)).
  - **Since:** journal [410](410-an-overbooked-origin.md), [520](520-a-reserve-on-scarce-paths.md), [521](521-a-scarce-place-is-kept.md). **[Still open](../docs/known-issues.md):** one viewer left short of parents after a cut or in a busy scene.
- **P28.**
  - *Broken in 0.3*: beside 20 viewers the first needs ten times the bitrate, in 2 runs of 2 (`no_udp`; [first_tcp_viewer_refused](../audit/cases/promises/first_tcp_viewer_refused.py)). Playing on after a restart: kept (`restarts`).
  - **Since:** journal [525](525-urgent-leases.md).
- **P29.**
  - Held in `restarts`, `moves`, `ladder` and `cap_cut`. The SRT and RTMP ports were not tried.
  - *Broken in 0.3*, as shown by: [exit_resets_break_the_cap](../audit/cases/storage/exit_resets_break_the_cap.py); [strays_in_turn_stop_the_broadcast](../audit/cases/security/strays_in_turn_stop_the_broadcast.py); [burst_from_a_full_port_exceeds_the_cap](../audit/cases/security/burst_from_a_full_port_exceeds_the_cap.py), [syn_pulses_exceed_the_cap](../audit/cases/security/syn_pulses_exceed_the_cap.py).
  - **Since:** journal [280](280-replies-are-limited-by-group.md), [285](285-room-for-one-reply-each.md), [286](286-a-limit-in-the-kernel.md). **[Still open](../docs/known-issues.md):** pulses of SYNs where the kernel's limit is not set.
- **P30.**
  - **Kept** (`servers`): 96% at most. The tracker was never near its cap.
- **P31.**
  - **Kept** for an origin (`cross_traffic`).
- **P32.**
  - Admitted broken in 0.3's docs/promises.md.
  - Video that is made after the recovery: held, 100% in 3 runs of 3 (`slow_uplink`). The picture: *Broken in 0.3*, since it moves again only 7 s after the recovery, for all viewers. The admitted 12.8 s for one app was not seen.
  - *Broken in 0.3*, as shown by: two checks of `make audit`, after a split and after a slow uplink; skips after a slow uplink ([journal 244](244-after-a-slow-uplink.md)).
  - **Since:** journal [310](310-one-late-answer.md), [350](350-after-a-slow-uplink.md). **[Still open](../docs/known-issues.md):** a slow return after a starved processor, seen once, and [one viewer that resumed late](980-one-viewer-resumed-late.md) on seed 14.
- **P33.**
  - **Kept** (`servers`, `full_tracker`).
- **P34.**
  - **Kept** while the rest has the upload (`servers`). Otherwise see P25.
- **P35.**
  - **Kept** (`servers`, `tickets`). Its exit at the end of a broadcast was not tried.
  - **Since:** more of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P36.**
  - *Not checked in 0.3.* Claimed by: drills office*.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).

### A lone origin that fails

- **P37.**
  - Held in `restarts` and `moves`, over outages of 0.5 to 40 s.
  - *Broken in 0.3*, as shown by: [no_peers_viewers_dark_after_lower_epoch](../audit/cases/storage/no_peers_viewers_dark_after_lower_epoch.py); [rtmp_encoder_hangs_after_origin_pause](../audit/cases/media/rtmp_encoder_hangs_after_origin_pause.py); a clock that stood still; [firefox_returns_late_after_origin_outage](../audit/cases/browser/firefox_returns_late_after_origin_outage.mjs); [restart_gives_leases_to_the_queue](../audit/cases/swarm/restart_gives_leases_to_the_queue.py); [smaller_ladder_strands_viewers](../audit/cases/operations/smaller_ladder_strands_viewers.py).
  - **Since:** journal [312](312-a-clock-that-stood-still.md), [341](341-telling-an-origin-of-a-later-epoch.md), [345](345-an-encoder-after-the-origins-pause.md), [346](346-a-rendition-that-has-gone.md), [380](380-firefox-and-a-server-that-is-down.md), [401](401-a-place-is-kept.md), [601](601-chromium-and-a-server-that-is-down.md).
- **P38.**
  - Held in `restarts` and `moves`.
  - *Broken in 0.3*, as shown by: [no_peers_viewers_dark_after_lower_epoch](../audit/cases/storage/no_peers_viewers_dark_after_lower_epoch.py).
  - **Since:** journal [341](341-telling-an-origin-of-a-later-epoch.md).
- **P39.**
  - **Kept** for viewers (`moves`).
  - **Since:** more of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P40.**
  - Held for slow and stalled disks (`restarts`, `monitoring`). A full disk was not tried.
  - *Broken in 0.3*, as shown by: [slow_disks_flap](../audit/cases/storage/slow_disks_flap.py).
  - **Since:** journal [349](349-two-slow-disks.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P41.**
  - Held for a pipe that pauses (`monitoring`). A reconnecting encoder and `--end-after` were not tried.
  - *Broken in 0.3*, as shown by: [hls_fresh_tokens_restart_every_track](../audit/cases/media/hls_fresh_tokens_restart_every_track.py); [ladder_deadlocks_after_input_gap](../audit/cases/media/ladder_deadlocks_after_input_gap.py); [silent_input_waits_sixty_pictures](../audit/cases/media/silent_input_waits_sixty_pictures.py).
  - **Since:** journal [433](433-a-new-program-map.md), [439](439-a-ladder-after-a-gap.md), [441](441-fresh-tokens.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try).

### A standby

- **P42.**
  - Narrowed in 0.3: the video up to the next keyframe is lost; with a full budget, edge viewers may lose their place; 5.5 s among 700 (docs/promises.md).
  - Held for homes (`takeovers`). *Broken in 0.3* for those on a full edge, in 5 runs of 5: some stood still for 14 to 48 s or more (`edge_takeover`; [takeover_drops_edge_viewers](../audit/cases/promises/takeover_drops_edge_viewers.py)).
  - *Broken in 0.3*, as shown by: leases lost at a takeover ([journal 237](237-ailing-servers.md)).
  - **Since:** journal [401](401-a-place-is-kept.md), [524](524-places-have-dates.md), [580](580-a-lease-from-the-standby.md). **[Still open](../docs/known-issues.md):** takeovers that take longer with no peers, in a busy scene, or on a connection that slows.
- **P43.**
  - **Kept** (`takeovers`).
- **P44.**
  - Narrowed in 0.3: not if the origin's own uplink is slow.
  - Held for a hung disk (`takeovers`).
  - *Broken in 0.3*, as shown by: [slow_uplink_no_takeover](../audit/cases/storage/slow_uplink_no_takeover.py); no takeover from a slow or unreachable origin ([journal 237](237-ailing-servers.md)).
  - **Since:** journal [583](583-an-origin-that-reaches-nobody.md), [743](743-an-origin-whose-http-fails.md). **[Still open](../docs/known-issues.md):** an origin whose HTTP fails, where no viewer has peers.
- **P45.**
  - *Broken in 0.3* within 30 s of a hang of the other's disk: 6 to 15 s, in 4 runs of 4 (`takeovers`; [slow_takeover_after_disk_hang](../audit/cases/promises/slow_takeover_after_disk_hang.py)). It exits with 0.
  - *Broken in 0.3*, as shown by: [pause_and_closed_pipe_end_broadcast](../audit/cases/storage/pause_and_closed_pipe_end_broadcast.py).
  - **Since:** journal [342](342-our-own-silence.md), [343](343-two-needless-waits.md).
- **P46.**
  - Admitted broken in 0.3's docs/promises.md.
  - Held in 3 runs of 3 (`split`). The admitted stall was not seen in 180 homes.
  - *Broken in 0.3*, as shown by: one late answer stalling later pulls; two checks of `make audit`, after a split and after a slow uplink; a stall at a split ([journal 237](237-ailing-servers.md)).
  - **Since:** journal [310](310-one-late-answer.md).
- **P47.**
  - Not tried by `check_promises` in 0.3. Claimed by: drills *_moved, *_name_gone.
  - *Broken in 0.3*, as shown by: [browsers_get_the_address_of_the_start](../audit/cases/operations/browsers_get_the_address_of_the_start.py).
  - **Since:** journal [259](259-the-origin-looks-up-its-name-again.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P48.**
  - *Not checked in 0.3.* Claimed by: hostile: versions.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).

### An edge

- **P49.**
  - Narrowed in 0.3: two origins that are parted may each grant it all; old rates for 25 s after a cut.
  - **Kept** (`edge_takeover`, `far_edge`, `quiet_edge`, `one_network`): 72% at most.
- **P50.**
  - Narrowed in 0.3: any of them may lose its place at a takeover or a change of rendition (docs/promises.md).
  - Being told: held. Renewing: *Broken in 0.3* at a takeover (`edge_takeover`; [takeover_drops_edge_viewers](../audit/cases/promises/takeover_drops_edge_viewers.py)).
  - *Broken in 0.3*, as shown by: [restart_gives_leases_to_the_queue](../audit/cases/swarm/restart_gives_leases_to_the_queue.py); leases lost at a takeover ([journal 237](237-ailing-servers.md)).
  - **Since:** journal [401](401-a-place-is-kept.md), [524](524-places-have-dates.md).
- **P51.**
  - *Broken in 0.3*: 45 to 54% in video alone, while others waited, in 4 runs of 4 (`one_network`; [one_network_takes_the_edge](../audit/cases/promises/one_network_takes_the_edge.py)).
  - *Broken in 0.3*, as shown by: [few_addresses_lease_the_whole_edge](../audit/cases/security/few_addresses_lease_the_whole_edge.py).
  - **Since:** journal [528](528-one-network-and-the-edge.md), [727](727-three-faults-of-leases-that-stay.md). **[Still open](../docs/known-issues.md):** a network has more once the rate rises, or by pretending to step down.
- **P52.**
  - Held for an edge that is killed (`far_edge`), though edge viewers played only about half while it was down. A lying edge was not tried.
  - *Broken in 0.3*, as shown by: [dead_edge_counts_as_source](../audit/cases/viewer/dead_edge_counts_as_source.toml).
  - **Since:** journal [404](404-the-same-reserve-everywhere.md), [525](525-urgent-leases.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try). **[Still open](../docs/known-issues.md):** viewers who have only the edge lose most of an outage of it.
- **P53.**
  - Not tried by `check_promises` in 0.3. Claimed by: audit attacks edge.
  - *Broken in 0.3*, as shown by: [edge_fetches_in_the_clear](../audit/cases/security/edge_fetches_in_the_clear.py); [object_keys_outlast_four_minutes](../audit/cases/security/object_keys_outlast_four_minutes.py).
  - **Since:** journal [315](315-the-edge-fetched-in-the-clear.md), [648](648-keys-that-outlast-a-ticket.md). **[Still open](../docs/known-issues.md):** keys that last up to five minutes.
- **P54.**
  - Only the refusal with `--require-tickets` was checked: held (`tickets`). The rest is claimed by the drill hls_through_takeovers.
  - *Broken in 0.3*, as shown by: [hls_flag_drops_require_tickets](../audit/cases/security/hls_flag_drops_require_tickets.py); [cmaf_negative_offsets_garble_hls](../audit/cases/media/cmaf_negative_offsets_garble_hls.py).
  - **Since:** journal [256](256-a-flag-drops-no-other-setting.md), [435](435-negative-composition-offsets.md).

### Renditions

- **P55.**
  - Stepping down and up: held (`ladder`). *Broken in 0.3* now and then for single viewers, who lose about 4 s when they try the better rendition: 1 run of 2, and 1 of 3 of its own script. See [trial_of_better_rendition_skips](../audit/cases/promises/trial_of_better_rendition_skips.py).
  - *Broken in 0.3*, as shown by: busy scenes in the soak's small swarms; [hiccup_in_a_full_swarm](../audit/cases/record/hiccup_in_a_full_swarm.toml); a crowd that steps down together ([journal 245](245-stepping-down-together.md)).
  - **Since:** journal [416](416-a-backlog-that-ends.md), [540](540-a-step-down-that-froze.md), [541](541-a-trial-that-sent-its-viewer-down.md), [544](544-a-rescue-that-began-too-late.md), [780](780-two-streams-on-one-line.md), [781](781-stepping-down-on-http.md), [940](940-a-trial-on-waking.md). **[Still open](../docs/known-issues.md):** steps down that come too late, or skip to a keyframe.
- **P56.**
  - **Kept** (`ladder`, `ladder_queue`).
- **P57.**
  - **Kept** (`ladder`).
- **P58.**
  - Admitted in 0.3: two misses of this kind in the soak.
  - Held in `ladder` on seed 2, with 28 of 56 stepping down together. *Broken in 0.3* on seed 7, narrowly: one viewer of 28 whose line stayed fast played 98.8%.
  - **Since:** journal [544](544-a-rescue-that-began-too-late.md). **[Still open](../docs/known-issues.md):** a crowd that steps down too late.
- **P59.**
  - Held in `ladder_queue` and `ladder_soften`, but the lowest rendition had room for the whole crowd, so `soften` was hardly needed.
  - *Broken in 0.3*, as shown by: [crowd_lowers_the_rendition](../audit/cases/swarm/crowd_lowers_the_rendition.py).
  - **Since:** journal [543](543-two-faults-that-remain.md), [782](782-a-crowd-took-the-cap.md), [785](785-a-flash-crowd-queued-behind-itself.md). **[Still open](../docs/known-issues.md):** a crowd lowers the quality a little, and `soften` can be slow.
- **P60.**
  - Held in `ladder`.
  - *Broken in 0.3*, as shown by: [smaller_ladder_strands_viewers](../audit/cases/operations/smaller_ladder_strands_viewers.py).
  - **Since:** journal [346](346-a-rendition-that-has-gone.md).

### Changes on air

- **P61.**
  - Admitted in 0.3: "The fix for a cap lowered on air has no test".
  - Picked up in under 1 s, and holding from then: held (`cap_cut`). The refusal: *Broken in 0.3* in a quiet passage, in 4 runs of 4 (`settings`; [cap_below_bitrate_accepted](../audit/cases/promises/cap_below_bitrate_accepted.py)).
  - *Broken in 0.3*, as shown by: [standby_accepts_unusable_cap](../audit/cases/storage/standby_accepts_unusable_cap.py).
  - **Since:** journal [261](261-a-cap-is-judged-by-the-whole-stream.md), [278](278-a-cap-allows-for-the-busiest-passage.md).
- **P62.**
  - **Kept** (`cap_cut`).
- **P63.**
  - **Kept** for `edge-budget` (`far_edge`) and `ticket-issuer` (`tickets`). The others were not tried.
- **P64.**
  - Only the unknown key was checked: **kept** (`settings`).
  - **Since:** more of it was [tried later](#promises-that-the-first-four-checks-did-not-try).

### Tickets

- **P65.**
  - Narrowed in 0.3: a ticket holder's help; up to four minutes at an edge.
  - Held for the stock program (`tickets`). A modified one is claimed by hostile: tickets.
  - *Broken in 0.3*, as shown by: [hls_flag_drops_require_tickets](../audit/cases/security/hls_flag_drops_require_tickets.py); [relay_stays_free_after_tickets_are_required](../audit/cases/security/relay_stays_free_after_tickets_are_required.py); [edge_fetches_in_the_clear](../audit/cases/security/edge_fetches_in_the_clear.py); [tracker_shows_a_viewers_pass_on](../audit/cases/security/tracker_shows_a_viewers_pass_on.py); [object_keys_outlast_four_minutes](../audit/cases/security/object_keys_outlast_four_minutes.py).
  - **Since:** journal [256](256-a-flag-drops-no-other-setting.md), [314](314-a-pass-was-never-replaced.md), [315](315-the-edge-fetched-in-the-clear.md), [316](316-a-tracker-showed-a-pass-on.md), [644](644-a-tracker-stayed-free.md), [647](647-one-pass-from-many-addresses.md), [648](648-keys-that-outlast-a-ticket.md). **[Still open](../docs/known-issues.md):** keys that outlast a ticket; one pass fed at many addresses.
- **P66.**
  - **Kept** (`tickets`), by UDP and by TCP.
- **P67.**
  - Narrowed in 0.3: a restart clears the count; a standby keeps its own.
  - **Kept** (`tickets`).
- **P68.**
  - Held in `tickets`. A viewer with a wrong clock was not tried.
  - *Broken in 0.3*, as shown by: [numeric_order_is_refused](../audit/cases/operations/numeric_order_is_refused.py).
  - **Since:** journal [266](266-an-order-number-may-be-a-number.md).

### The log and the operator's commands

- **P69.**
  - Held for one flipped bit, and beside a running origin (`settings`).
  - *Broken in 0.3*, as shown by: [verify_passes_missing_video](../audit/cases/storage/verify_passes_missing_video.py).
  - **Since:** journal [253](253-verify-finds-a-missing-segment.md), [640](640-a-log-that-lost-its-end.md).
- **P70.**
  - Held for one rendition of MPEG-TS (`settings`).
  - *Broken in 0.3*, as shown by: [export_mp4_loses_video_after_reconnect](../audit/cases/storage/export_mp4_loses_video_after_reconnect.py); [export_stops_at_unreadable_sector](../audit/cases/storage/export_stops_at_unreadable_sector.py); [mp4_export_folds_back_on_itself](../audit/cases/media/mp4_export_folds_back_on_itself.py).
  - **Since:** journal [252](252-an-exported-mp4-has-one-timeline.md), [254](254-an-unreadable-sector-is-damage.md). **[Still open](../docs/known-issues.md):** with `--ladder`, late sound and the times of slides.
- **P71.**
  - **Kept** (`settings`).
- **P72.**
  - Not tried by `check_promises` in 0.3. Claimed by: a model of the disk.
  - *Broken in 0.3*, as shown by: [export_stops_at_unreadable_sector](../audit/cases/storage/export_stops_at_unreadable_sector.py).
  - **Since:** journal [254](254-an-unreadable-sector-is-damage.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P73.**
  - **Kept** for the key file (`settings`).
- **P74.**
  - Held in `monitoring` for a sound broadcast, no input, a hung disk and no origin.
  - *Broken in 0.3*, as shown by: [no_peers_newcomer_never_finds_standby](../audit/cases/storage/no_peers_newcomer_never_finds_standby.py); [browsers_get_the_address_of_the_start](../audit/cases/operations/browsers_get_the_address_of_the_start.py); [check_passes_a_stream_that_cannot_be_watched](../audit/cases/operations/check_passes_a_stream_that_cannot_be_watched.py); [check_passes_a_useless_edge](../audit/cases/operations/check_passes_a_useless_edge.py); [tools_miss_a_bad_tracker_and_certificate](../audit/cases/operations/tools_miss_a_bad_tracker_and_certificate.py).
  - **Since:** journal [257](257-check-waits-to-see-a-viewer-keep-up.md), [258](258-check-asks-each-server-who-it-is.md), [259](259-the-origin-looks-up-its-name-again.md), [260](260-an-expired-certificate-is-warned-of.md), [276](276-check-judges-by-the-end-of-its-trial.md), [340](340-a-newcomer-looks-for-the-standby.md).
- **P75.**
  - *Broken in 0.3* in 4 runs of 4: `/readyz` stays 200 for about 35 s on an origin whose disk hangs, and for as long as we looked on a relay with no stream (`monitoring`; [hung_disk_looks_ready](../audit/cases/promises/hung_disk_looks_ready.py)). A stuck `/healthz` was not tried.
  - *Broken in 0.3*, as shown by: [relay_is_ready_without_a_stream](../audit/cases/operations/relay_is_ready_without_a_stream.py).
  - **Since:** journal [262](262-ready-means-that-video-moves.md).
- **P76.**
  - **Kept** (`settings`).
- **P77.**
  - Held for the audience, the share on time and the delay of 20 viewers (`monitoring`).
  - *Broken in 0.3*, as shown by: [relay_stays_paid_after_tickets_are_dropped](../audit/cases/operations/relay_stays_paid_after_tickets_are_dropped.py); [queue_raises_no_supply_warning](../audit/cases/operations/queue_raises_no_supply_warning.py); [relay_depends_on_the_first_rendition](../audit/cases/operations/relay_depends_on_the_first_rendition.py).
  - **Since:** journal [264](264-every-queue-is-warned-of.md), [265](265-a-stopped-rendition-has-no-share.md), [314](314-a-pass-was-never-replaced.md). **[Still open](../docs/known-issues.md):** a median delay that was once 0.08 s off.
- **P78.**
  - *Broken in 0.3* for `slow_disk`, which comes after 36 s (`monitoring`; [hung_disk_looks_ready](../audit/cases/promises/hung_disk_looks_ready.py)). Held for `no_input` and `settings_refused`.
  - *Broken in 0.3*, as shown by: [ladder_loses_sound_for_good](../audit/cases/media/ladder_loses_sound_for_good.py); [browsers_never_start_on_open_gops](../audit/cases/media/browsers_never_start_on_open_gops.py); [new_program_map_is_ignored](../audit/cases/media/new_program_map_is_ignored.py); [queue_raises_no_supply_warning](../audit/cases/operations/queue_raises_no_supply_warning.py).
  - **Since:** journal [262](262-ready-means-that-video-moves.md), [264](264-every-queue-is-warned-of.md), [433](433-a-new-program-map.md), [436](436-a-ladder-and-its-sound.md), [438](438-chromium-and-open-gops.md).
- **P79.**
  - **Kept** for the format (`monitoring`).
  - **Since:** more of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P80.**
  - **Kept** for names and `HELP` (`monitoring`). The alerts are claimed by web: monitoring.
- **P81.**
  - *Not checked in 0.3.* Claimed by: processes: domain.
- **P82.**
  - Not run under systemd, Docker or Kubernetes (deploy/README.md).
  - *Not checked in 0.3.* Claimed by: processes: deployment, packages.

### Inputs

- **P83.**
  - Narrowed in 0.3: an origin rebuilt on an empty disk.
  - Not tried by `check_promises` in 0.3. Claimed by: audit attacks srt, rtmp.
  - *Broken in 0.3*, as shown by: [udp_input_signs_a_strangers_video](../audit/cases/security/udp_input_signs_a_strangers_video.py).
  - **Since:** journal [560](560-udp-input.md), [561](561-the-encoders-path.md), [800](800-srt-with-gcm.md), [808](808-gcm-can-be-downgraded.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try). **[Still open](../docs/known-issues.md):** someone on the encoder's path.
- **P84.**
  - Not tried by `check_promises` in 0.3. Claimed by: processes: ingest, containers.
  - *Broken in 0.3*, as shown by: [ladder_loses_sound_for_good](../audit/cases/media/ladder_loses_sound_for_good.py); [new_program_map_is_ignored](../audit/cases/media/new_program_map_is_ignored.py); [cues_are_not_restamped](../audit/cases/media/cues_are_not_restamped.py).
  - **Since:** journal [433](433-a-new-program-map.md), [436](436-a-ladder-and-its-sound.md), [444](444-two-faults-of-cues.md).
- **P85.**
  - *Not checked in 0.3.* Claimed by: drills transcoder_crash, ladder_*.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P86.**
  - Not tried by `check_promises` in 0.3. Claimed by: drills playlist_*.
  - *Broken in 0.3*, as shown by: [hls_fresh_tokens_restart_every_track](../audit/cases/media/hls_fresh_tokens_restart_every_track.py).
  - **Since:** journal [441](441-fresh-tokens.md).

### Privacy

- **P87.**
  - Held for an app (`churn`): it sent only to the origin.
  - *Broken in 0.3*, as shown by: [consent_lost_when_element_restarts](../audit/cases/browser/consent_lost_when_element_restarts.mjs).
  - **Since:** journal [371](371-consent-outlasts-a-restart.md).
- **P88.**
  - *Not checked in 0.3.* Claimed by: processes: consent.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P89.**
  - **Kept**, judged only by its sending 29 kbit/s (`churn`).
- **P90.**
  - **Kept** for the origin's text log (`churn`).
- **P91.**
  - **Kept** for the origin and four apps (`churn`). Browsers were not tried.
  - **Since:** more of it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P92.**
  - *Not checked in 0.3.* Claimed by: hostile: addresses.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).

### Against attackers

- **P93.**
  - *Not checked in 0.3.* Claimed by: hostile: neighbours, forgeries.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P94.**
  - Narrowed in 0.3: many prefixes; a flood that fills the line; one burst from a full TCP port.
  - Not tried by `check_promises` in 0.3. Claimed by: audit attacks.
  - *Broken in 0.3*, as shown by: [strays_in_turn_stop_the_broadcast](../audit/cases/security/strays_in_turn_stop_the_broadcast.py); [panel_followers_freeze_the_origin](../audit/cases/security/panel_followers_freeze_the_origin.py); [edge_fetches_in_the_clear](../audit/cases/security/edge_fetches_in_the_clear.py); [burst_from_a_full_port_exceeds_the_cap](../audit/cases/security/burst_from_a_full_port_exceeds_the_cap.py), [syn_pulses_exceed_the_cap](../audit/cases/security/syn_pulses_exceed_the_cap.py); [finished_handshakes_starve_the_stream](../audit/cases/security/finished_handshakes_starve_the_stream.py).
  - **Since:** journal [280](280-replies-are-limited-by-group.md), [281](281-followers-are-entered-on-a-timer.md), [284](284-finished-handshakes.md), [285](285-room-for-one-reply-each.md), [286](286-a-limit-in-the-kernel.md), [315](315-the-edge-fetched-in-the-clear.md). **[Still open](../docs/known-issues.md):** pulses of SYNs where the kernel's limit is not set; liars, polluters and colluders at a small origin.
- **P95.**
  - Not tried against an attacker by `check_promises`; claimed by crates/fuzz and hostile: memory. With none, no process crashed in any run.
  - *Broken in 0.3*, as shown by: [strays_in_turn_stop_the_broadcast](../audit/cases/security/strays_in_turn_stop_the_broadcast.py); [panel_followers_freeze_the_origin](../audit/cases/security/panel_followers_freeze_the_origin.py); [text_message_freezes_peer](../audit/cases/browser/text_message_freezes_peer.mjs).
  - **Since:** journal [280](280-replies-are-limited-by-group.md), [281](281-followers-are-entered-on-a-timer.md), [370](370-text-from-a-neighbour.md).
- **P96.**
  - Narrowed in 0.3: see "False reachability".
  - Not tried by `check_promises` in 0.3. Claimed by: hostile: floods, addresses.
  - *Broken in 0.3*, as shown by: [browser_checks_a_third_party](../audit/cases/security/browser_checks_a_third_party.py).
  - **Since:** journal [282](282-whom-a-browser-checks.md), [562](562-a-cookie-for-offers.md). **[Still open](../docs/known-issues.md):** a browser's checks at a bystander.
- **P97.**
  - Narrowed in 0.3: "Framing a browser".
  - Not tried by `check_promises` in 0.3. Claimed by: hostile: neighbours.
  - *Broken in 0.3*, as shown by: one lying parent that has a browser discredited; neighbours that frame a browser ([journal 196](196-buildings-and-insiders.md)).
  - **Since:** journal [320](320-framing-a-browser.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try). **[Still open](../docs/known-issues.md):** slander, which stops an honest viewer being named as a parent.
- **P98.**
  - Narrowed in 0.3: see "What is not defended".
  - Not tried by `check_promises` in 0.3. Claimed by: audit attacks liars, claims.
  - *Broken in 0.3*, as shown by: one late answer stalling later pulls; a parent that claims generations early; [strays_in_turn_stop_the_broadcast](../audit/cases/security/strays_in_turn_stop_the_broadcast.py); [panel_followers_freeze_the_origin](../audit/cases/security/panel_followers_freeze_the_origin.py); [closed_port_flood_shuts_the_gateway](../audit/cases/security/closed_port_flood_shuts_the_gateway.py); [few_addresses_lease_the_whole_edge](../audit/cases/security/few_addresses_lease_the_whole_edge.py); neighbours that frame a browser ([journal 196](196-buildings-and-insiders.md)).
  - **Since:** journal [280](280-replies-are-limited-by-group.md), [281](281-followers-are-entered-on-a-timer.md), [283](283-a-flood-at-another-port.md), [310](310-one-late-answer.md), [311](311-early-claims.md), [320](320-framing-a-browser.md), [528](528-one-network-and-the-edge.md), [840](840-polluters-who-come-first.md), [843](843-a-ban-is-reported.md). More of it was [tried later](#promises-that-the-first-four-checks-did-not-try). **[Still open](../docs/known-issues.md):** much of "What an attacker can do".
- **P99.**
  - Not tried by `check_promises` in 0.3. Claimed by: the spec's vectors.
  - *Broken in 0.3*, as shown by: [edge_fetches_in_the_clear](../audit/cases/security/edge_fetches_in_the_clear.py).
  - **Since:** journal [315](315-the-edge-fetched-in-the-clear.md), [646](646-a-listener-and-the-origins-replies.md). **[Still open](../docs/known-issues.md):** a listener can forge a tracker's refusal.

### Browsers

- **P100.**
  - Narrowed in 0.3: "After the computer has slept, that takes a moment".
  - Not tried by `check_promises` in 0.3. Claimed by: audit browsers.
  - *Broken in 0.3*, as shown by: [old_video_plays_after_sleep](../audit/cases/browser/old_video_plays_after_sleep.mjs); [lost_track_freezes_picture](../audit/cases/browser/lost_track_freezes_picture.mjs); [tab_opened_in_background_shows_old_video](../audit/cases/browser/tab_opened_in_background_shows_old_video.mjs); [old_picture_stays_outside_the_stage](../audit/cases/browser/old_picture_stays_outside_the_stage.mjs), [busy_page_leaves_old_picture](../audit/cases/browser/busy_page_leaves_old_picture.mjs), [slow_decoder_shows_old_picture](../audit/cases/browser/slow_decoder_shows_old_picture.mjs); [seek_back_replays_old_video](../audit/cases/browser/seek_back_replays_old_video.mjs); a browser's old picture as it wakes ([journal 239](239-a-storm-with-shared-addresses.md)).
  - **Since:** journal [373](373-the-age-of-the-frame-on-screen.md), [374](374-when-the-sound-stops.md), [383](383-an-animation-that-never-ran.md), [603](603-old-pictures-that-no-page-can-remove.md), [701](701-a-twin-for-picture-in-picture.md). **[Still open](../docs/known-issues.md):** old pictures in picture-in-picture, and as a browser wakes.
- **P101.**
  - Not tried by `check_promises` in 0.3. Claimed by: web: states, standby.
  - *Broken in 0.3*, as shown by: [no_peers_newcomer_never_finds_standby](../audit/cases/storage/no_peers_newcomer_never_finds_standby.py); [decode_error_stops_playback](../audit/cases/browser/decode_error_stops_playback.mjs).
  - **Since:** journal [340](340-a-newcomer-looks-for-the-standby.md), [372](372-a-damaged-frame-is-not-a-pause.md).
- **P102.**
  - *Not checked in 0.3.* Claimed by: web: forwarding, library.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P103.**
  - *Not checked in 0.3.* Claimed by: web: reach, rtp, https-only.
- **P104.**
  - *Not checked in 0.3.* Claimed by: web: content-policy.
- **P105.**
  - *Not checked in 0.3.* Claimed by: web: fallback.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P106.**
  - *Not checked in 0.3.* Claimed by: web: diagnostics.
  - **Since:** it was [tried later](#promises-that-the-first-four-checks-did-not-try).
- **P107.**
  - *Not checked in 0.3.* Claimed by: web: hls-*.

### Libraries

- **P108.**
  - Swift has never been compiled.
  - *Not checked in 0.3.* Claimed by: processes: library, kotlin.
- **P109.**
  - *Not checked in 0.3.* Claimed by: processes: library, kotlin.

### Added later

- **P110.**
  - *Broken in 0.3* in every run (`cap_cut`): the swarm got 0.1 Mbit/s, and played 1 to 23%. See [lowered_cap_lets_leases_starve_swarm](../audit/cases/promises/lowered_cap_lets_leases_starve_swarm.py).
  - **Since:** journal [403](403-a-lowered-cap.md), [426](426-more-on-a-lowered-cap.md).
- **P111.**
  - *Broken in 0.3* in every run, for viewers who watch over HTTP (`quiet_edge`, `quiet_leases`). See [quiet_leases_overbook_edge](../audit/cases/promises/quiet_leases_overbook_edge.py), [quiet_leases_starve_swarm](../audit/cases/promises/quiet_leases_starve_swarm.py).
  - *Broken in 0.3*, as shown by: [still_picture_cheapens_leases](../audit/cases/swarm/still_picture_cheapens_leases.py).
  - **Since:** journal [400](400-one-price.md).
- **P112.**
  - *Broken in 0.3*, as shown by: [no_peers_newcomer_never_finds_standby](../audit/cases/storage/no_peers_newcomer_never_finds_standby.py).
  - **Since:** journal [340](340-a-newcomer-looks-for-the-standby.md).
- **P113.**
  - *Broken in 0.3*, as shown by: [no_peers_viewers_dark_after_lower_epoch](../audit/cases/storage/no_peers_viewers_dark_after_lower_epoch.py).
  - **Since:** journal [341](341-telling-an-origin-of-a-later-epoch.md).
- **P114.**
  - *Broken in 0.3*, as shown by: [ladder_loses_sound_for_good](../audit/cases/media/ladder_loses_sound_for_good.py).
  - **Since:** journal [436](436-a-ladder-and-its-sound.md).
- **P115.**
  - *Broken in 0.3*, as shown by: [paused_origin_dates_backlog_as_fresh](../audit/cases/media/paused_origin_dates_backlog_as_fresh.py).
  - **Since:** journal [345](345-an-encoder-after-the-origins-pause.md), [584](584-a-backlog-that-shrinks-slowly.md), [741](741-a-backlog-kept-through-a-freeze.md). **[Still open](../docs/known-issues.md):** as for P12.
- **P116.**
  - *Broken in 0.3*, as shown by: [hls_ad_takes_a_later_segments_name](../audit/cases/media/hls_ad_takes_a_later_segments_name.py).
  - **Since:** journal [430](430-an-advertisers-names.md), [621](621-an-advertiser-on-the-same-host.md), [632](632-a-player-checks-with-the-cdn.md), [826](826-the-check-with-the-cdn.md). **[Still open](../docs/known-issues.md):** an advertiser on the same host who copies the compared bytes.
- **P117.**
  - *Broken in 0.3*, as shown by: one late answer stalling later pulls.
  - **Since:** journal [310](310-one-late-answer.md).
- **P118.**
  - *Broken in 0.3*, as shown by: a clock that stood still.
  - **Since:** journal [312](312-a-clock-that-stood-still.md), [323](323-what-a-frozen-viewer-holds.md), [590](590-an-origin-that-was-frozen.md). **[Still open](../docs/known-issues.md):** virtual machines whose clocks all stood still.
- **P119.**
  - *Broken in 0.3*, as shown by: [tracker_shows_a_viewers_pass_on](../audit/cases/security/tracker_shows_a_viewers_pass_on.py).
  - **Since:** journal [316](316-a-tracker-showed-a-pass-on.md).
- **P120.**
  - *Broken in 0.3*, as shown by: [text_message_freezes_peer](../audit/cases/browser/text_message_freezes_peer.mjs).
  - **Since:** journal [370](370-text-from-a-neighbour.md).
- **P121.**
  - *Broken in 0.3*, as shown by: [decode_error_stops_playback](../audit/cases/browser/decode_error_stops_playback.mjs).
  - **Since:** journal [372](372-a-damaged-frame-is-not-a-pause.md).
- **P122.**
  - *Broken in 0.3*, as shown by: [old_video_plays_after_sleep](../audit/cases/browser/old_video_plays_after_sleep.mjs); [lost_track_freezes_picture](../audit/cases/browser/lost_track_freezes_picture.mjs); [tab_opened_in_background_shows_old_video](../audit/cases/browser/tab_opened_in_background_shows_old_video.mjs); [seek_back_replays_old_video](../audit/cases/browser/seek_back_replays_old_video.mjs).
  - **Since:** journal [373](373-the-age-of-the-frame-on-screen.md), [374](374-when-the-sound-stops.md).
- **P123.**
  - *Broken in 0.3*, as shown by: [hls_other_stream_gets_first_streams_video](../audit/cases/browser/hls_other_stream_gets_first_streams_video.mjs).
  - **Since:** journal [375](375-another-match-in-the-same-player.md).
- **P124.**
  - *Broken in 0.3*, as shown by: [fallback_never_starts_on_air](../audit/cases/browser/fallback_never_starts_on_air.mjs).
  - **Since:** journal [376](376-the-fallback-on-air.md).
- **P125.**
  - *Broken in 0.3*, as shown by: the Rust library's callbacks after `stop`, and its silence about what a slow consumer missed.
  - **Since:** journal [379](379-the-librarys-callbacks.md).
- **P126.**
  - *Broken in 0.3*, as shown by: [relay_stays_paid_after_tickets_are_dropped](../audit/cases/operations/relay_stays_paid_after_tickets_are_dropped.py).
  - **Since:** journal [314](314-a-pass-was-never-replaced.md).
- **P127.**
  - *Broken in 0.3*, as shown by: [queue_raises_no_supply_warning](../audit/cases/operations/queue_raises_no_supply_warning.py).
  - **Since:** journal [264](264-every-queue-is-warned-of.md).
- **P128.**
  - *Broken in 0.3*, as shown by: [numeric_order_is_refused](../audit/cases/operations/numeric_order_is_refused.py).
  - **Since:** journal [266](266-an-order-number-may-be-a-number.md).
- **P129.**
  - *Broken in 0.3*, as shown by: [windows_build_fails](../audit/cases/record/windows_build_fails.sh); the Windows build ([journal 122](122-other-platforms.md)).
  - **Since:** journal [460](460-the-windows-build.md).
- **P130.**
  - *Broken in 0.3*, as shown by: viewers with no UDP beside an ample cap ([journal 202](202-real-programs-and-the-ledger.md)).
  - **Since:** journal [525](525-urgent-leases.md), [841](841-an-office-filled-its-third-at-the-best-rendition.md). **[Still open](../docs/known-issues.md):** one viewer of a small office waits.
