# 213. Link profiles

**The problem.** 38 files of the core asked whether a node was a browser, in about eight spellings. Nearly always the answer stood for
something else: that a link takes seconds to open, that it has a congestion window, or that the player has a buffer. That held while every
browser used data channels. Links by RTP are as slow to open but have no window, so each question had to be asked again.

## Options

| Option | Outcome |
|---|---|
| Add "by RTP" as a second flag | Not built. It doubles every question. |
| A trait for each kind of link, as quinn has for congestion control | Not built. Links differ in numbers and not in algorithms, and a viewer has several kinds at once. |
| A profile for each link, with two flags, `is_signalled` and `has_window` | Built first. It made RTP pay, but about thirty files still asked, under new names. |
| **Tables of what each reader needs** | Chosen |

The first step took the rules for a data channel's window away from links that have none, and gave simulated browsers RTP:

| Simulated | Data channels | RTP |
|---|---|---|
| `few.toml`: `served` | 0.37 | 0.80 |
| `tabs.toml` at half size: `served` | 0.9937 | 0.9950 |
| Join, median / p99, s | 3.1 / 10 | 2.13 / 7.8 |
| Wire cost | 1.41 | 1.276 |

It also uncovered a fault. A viewer could start on a rendition that its uplink could not acknowledge, and the long preroll of narrow links had hidden that.

## Four tables

A flag that thirty files test is the old question renamed. So we wrote down what each of them meant, and found four subjects.

| Table | Subject | Example |
|---|---|---|
| `LinkProfile` | One link | `report_spacing`, `first_burst`, `traverses_nats` |
| `Profile` | The machine | `player_keeps_time` |
| `LinkPolicy` | A viewer's links taken together | `can_catch_up`, `newcomer_load` |
| `ClientProfile` | A tracker's caller | `handshake_bytes`, `reservation` |

Reports were identical on fixed seeds, in six scenarios with native viewers, both carriers, a ladder, an edge and a standby.
It cost 125 lines of code, since every entry has a name and a value for each kind. Three tunables became entries, so `--set` no longer reaches them.

Eight files still ask: the four tables; `prefix.rs`, which defines a browser's stand-in address; `signalling.rs`; the tracker's
`route.rs`, since ICE and our own punching cross different NATs; and `viewer/mod.rs`, which tells the dashboard. Others read one capability
that today only one kind has, such as `has_window`. A third carrier could set each apart.
A stricter reader counted twelve: three files test `setup_round_trips > 1`, and the shedder whether a caller holds a socket, which are the same question by other names.

The tables showed one fault. Peer exchange reckoned a parent's room by the native limit for newcomers, 92%, though among browsers it is 84%.

## What the fallback still needs

With RTP the usual carrier, we hoped to delete the rules for narrow links. We switched eight off in groups, in simulated swarms with only data channels.
The figure for twelve browsers is the share of 100 or 200 runs that missed promise 3.

| Switched off | Twelve browsers | 30 browsers: `served` | 300 at 10% loss and short of upload: `on_time` |
|---|---|---|---|
| Nothing | 0.16 | 0.592 | 0.9995 |
| All eight | 0.13 | 0.614 | |
| All but the reserve of a weak uplink | 0.32 | 0.559 | 0.9931 |
| That, but keeping the discount for heavy loss | | | 0.9974 |
| The discount, that reserve, and three rules on parents and repairs | 0.26 | 0.629 | |
| The discount, that reserve, and ignoring a few stalled channels | 0.10 | 0.635 | |
| All five rules on parents and repairs | 0.19 | 0.586 | |

The rules interact, and we did not find out how. The two groups that did no harm both lack the reserve and the discount. The reserve was found with real
browsers, which the simulator cannot overrule, and the discount protects a swarm that is short of upload. The rules for choosing a first keyframe also earn their place:
without them the median join of 300 browsers went from 4.0 to 5.5 s. So all of them stay.
