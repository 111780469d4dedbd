# A crowd of tabs: neighbours as trackers

## The problem

The rehearsal with 80% tabs served 0.455 and broke the third promise, with `on_time` at 0.83. Two separate
trackers raised the first figure and not the second. Counters on small replicas, all simulated and 80% tabs, showed why:

| Seen | Cause |
|---|---|
| 34,000 STUN requests a second, of which 2,400 were answered | Every connection asks the origin. A dial that failed was made again, so a shortage fed itself |
| Native uplinks 98% full and strong tabs' 55%, while half the tabs lacked lanes | A tab could be handed out for 0.75 s after each advert, and a large crowd advertises once a minute |
| 300 suppliers a second dropped for ignoring pulls | The answers were only late, behind a full window, and late answers were not counted |
| A dozen links carried 36 to 40 lanes at best | No reserve, when a replacement takes 2 s |
| Tabs leased upload that they did not have | Acknowledging takes 7% of the stream's rate, and we had allowed 3% |

Window-limited links were the first suspect, and mattered least.

## Neighbours name the suppliers

[Entry 40](40-signalling.md) found that asking neighbours made things worse. They could then name only
their own suppliers, who are the ones already in use. Room is with newcomers, and a newcomer is nobody's
supplier. So a viewer now leaves *notices* of its room with its suppliers, and each of those can name its
children too. A strong viewer knows sixty neighbours, their room as of this second and their distance, and it
has a channel open to each. The tracker gives a newcomer its first few; of 3,000 calls a second in the
rehearsal's storm it put through under a third, and a seventh of them afterwards.

With that, links for 1.35 times a tab's lanes, and late answers forgiven, the steady state was
cured: `served` was 1.00 from about 20 s after the last arrival. What follows is about the storm.

## Those who are watching come first

In a storm everyone was admitted at once, on upload that nobody had yet found. Hundreds then held two
thirds of their lanes each, and so did viewers who had been playing. 1,700 arrive in 15 s here
(`scenarios/studies/tab-storm.toml`; two seeds, and so short that `served` is mostly the wait to join):

| | `served` | `on_time` | Wasted |
|---|---|---|---|
| Newcomers lease up to 84%, not 92% | 0.639 | 0.978 | 15% |
| And current viewers may take their lanes | 0.610 | 0.993 | 17% |
| The second row, and strong tabs are never newcomers | 0.641 | 0.991 | 15% |
| The second row, and the tracker names more | 0.652 | 0.993 | 16% |
| The second row, and new upload counts after 2 s | 0.633 | 0.9999 | 9% |
| All of these | 0.661 | 1.0000 | 8% |
| All, with 1 s | 0.693 | 0.9993 | 11% |
| All, with 1.5 s; a fed tab waits 2 s for its first keyframe; later admission rules | 0.737 | 0.9994 | 9% |

Once upload counts late, taking lanes from newcomers is idle at 5% loss and costs about 0.01 of `served`. It
stays because at 10% loss it held `on_time` at 0.985, against 0.957.

**The turnstile.** Behind an origin of three streams, mail and STUN left the stream too little to decode. Every
supplier then looked poor and was replaced, at the price of more STUN: `on_time` was 0.23. The origin now
lets tabs in only as fast as it can afford beside the stream, and a tab dials twice a second at most, after a
burst of 30. The same crowd has 0.998, and most of it waits.

**Heavy loss.** At 10% in bursts, tabs were admitted on upload that stalling windows could not deliver, and
`on_time` was 0.94. Among tabs a viewer now tells the tracker less than it has, 6% for each point of loss above 7%
(0.966, with 4%), and takes a window to be as small as 3 packets, not 4 (0.966). Both, with two dials a second rather than one,
gave 0.993. A slow stream had 0.987 until a tab's upkeep stopped shrinking with the bitrate, and 0.992 after, though one seed of six was still at 0.986 (see below).

**No wariness among tabs.** Pulling whole generations over narrow links took 3.4 s. Two polluters among 290 tabs
brought `served` to 0.11 and `on_time` to 0.79 by making them wary; only mending, they have 0.81 and 0.9985.
Larger bursts of pulls, and no courtesy to the strong, left `on_time` under 0.85.

## Slim uplinks

At 300 kbit/s we guessed that admission overrated the swarm's upload. A trace showed otherwise: most tabs had their
lanes and upload to spare, while those with under about 130 kbit/s filled their uplinks and forwarded nothing.

- Their probe's packets arrived too far apart to be timed as a train, so they sent trains for ever.
- With the uplink full, reports and pulls were lost. Suppliers seemed to fail, and dialling others cost more still.

A separate loss came in multiples of seven generations, on any uplink. A tab that was back from a fault gave up its
first keyframe as readily as a newcomer does, though it was owed it.

The mends apply only among tabs and below 1 Mbit/s. All of these are `scenarios/studies/slow-tabs.toml`; each row adds to the last:

| | Seeds | `served` | `on_time`: mean, worst |
|---|---|---|---|
| Before | 6 | 0.56–0.66 | 0.992, 0.986 |
| Below 220 kbit/s: forward nothing, dial two at a time, seek six suppliers | 4 | 0.65 | 0.9949, 0.9940 |
| Stop after three untimed trains; thicker leases from fewer; no hurried reports | 4 | 0.66 | 0.9980, 0.9971 |
| Much the same, on more seeds | 12 | 0.68 | 0.9974, 0.9953 |
| A returning tab waits for the keyframe that it is owed | 12 | 0.68 | 0.9987, 0.9976 |
| The same, on seeds not seen before | 12 | 0.68 | 0.9983, 0.9971 |

Tried beside the second row, a threefold margin for tabs in admission gave 0.9970, for 0.05 of `served`. One dial at a time, and forgiving lost
pulls, did no good. At 800 kbit/s two seeds had 0.9994 and 0.9993 before, and 0.9994 and 0.9984 after. A few tabs with under
100 kbit/s still miss a third or more.

## The blackout's shortage seemed real

When a quarter-size `blackout.toml` loses its best uploaders, those left have 3.4 Mbit/s each and need 2.9, and they find
little more than that. A third lack lanes for over ten seconds, which no buffer of 8 s covers. Shedding begins at the next fault. We tried putting it off among tabs:

| Shedding | The first 95 s: `on_time` | All 220 s: `served`, `on_time`, shed | 70% of 410 uplinks cut to 0.6: `served` |
|---|---|---|---|
| Above a load of 1, as shipped | 0.957 | 0.930, 0.957, 140 | 0.77 |
| Above 1.24 | 0.990 | 0.922, 0.953, 162 | 0.73 |
| From 1.24, and then down to 1 | | 0.925, 0.954, 292 (a second seed: 0.914, 0.947, 263) | 0.78 |
| Never | 0.990 | 0.941, 0.976, 0 | 0.63 |

The short runs misled us. A swarm that is spared stays at its limit, and sheds more when the next fault comes. Never shedding
does best here, but keeps no promise either and is much worse in a deeper shortage, so nothing was changed.
We were wrong about the cause: see [entry 45](45-tabs-uplinks.md).

## What the model had left out

We watched Chromium's STUN for a minute. It asks again every 10 s for each connection, for as long as that lasts,
and emptying `iceServers` does not stop it. The rehearsal's tabs would have drawn 12 Mbit/s of answers, twice
the allowance, so the simulated result would not have held. Unanswered, it tries nine times and then stops, and the
connection stays up. A tracker now recognises these reminders and answers few. The model charges tabs for the tries.

## What did nothing, or harm

- Having tabs with much room listen to the tracker without a gap: 0.56 against 0.61. We do not know why.
- No pulls until a newcomer has most of its lanes, and no playing until then.
- 128 or 160 connections a tab, not 96. Full tabs were the commonest cause of a failed dial, but
  claiming no more than 200 lanes did as well, and costs the browser nothing.
- Waiting longer for the first keyframe while short of lanes: 0.875 against 0.896.
- Stronger preference for near neighbours. A quarter to a third of a storm's links cross an ocean whatever the weights.

The rehearsal now serves 0.984, with 0.9989 on time; `docs/results-browser.md` at `7020bd0` has the rest.

## Not tried

Payloads in RTP frames would escape the window, but need a second transport in the page and in native nodes, and
the window was not the limit. Connections gathered ahead of need would take about 0.4 s off each round of dialling.
