# 6350. A queued browser listens, and does not keep asking

**The problem.** One origin on four cores let in 65 to 84% of 4,444 browsers a second ([5950](5950-measuring-0.7.md)). We took that for the cost of a join, and began with a profile.
The profile was flat. Logging every POST of every scripted browser, and the limit on callers twice a second, showed that the first ten seconds decide the figure.

## What the first seconds do

A swarm of ten cannot take a crowd at once. Each newcomer makes room for about two more, some 2 s after it is admitted, so the swarm needs about 8 s to grow into this rush. Everyone else is queued.

1. A queued browser asked again every 0.5 s, with its whole deck. The work grew with the queue, and refusing new callers could not reduce it.
2. The limit on callers fell by 15% a second for as long as that lasted, and then rose by 4%. In the small storm below, joins fell to 216 a second, and took 20 s to recover.
3. A reply that took over a second drew a repeat of the request. That left after the reply, with the cards used up, so twelve more parents were named and called by signals. It fed the overload that had caused it.

## The design

In a queue of over 100, the tracker keeps a new tab's request and cards for 7.5 s, and says `AwaitRoom`. The tab holds one POST. After each request that it serves, the tracker answers up to four listeners, oldest first, if admission has room.
The rules of admission are the same, and a tab that has measured its uplink still asks at once.

| Choice | Other option | Why |
|---|---|---|
| Answer again | Ask less often | Room comes in waves, and a parent in a rush is on offer for 150 ms. Slow asking would miss both. Argued, not run |
| Say *queued* first, and then listen | Hold the first reply | It costs one POST more. But the viewer is told, can probe its uplink, and does not take the tracker for dead |
| The oldest is also answered if there is room only for the newest | Strict order | One that is kept out by its own prefix would hold up the rest |
| One place for each tab | Renewing it | In a swarm that stays full, each would hold its socket for longer than the 8 s that it does now |

Listeners fill every socket after 4 s, and those who come next are refused while the cores stand idle. Only quicker growth helps them. So a listener whose NAT keeps ports
makes its 32 cards for children as it waits, which takes 0.3 s off each generation of 1.75.

The limit on callers now starts at 1,000 a second for each thread, and not 500, since a join costs half of what it did when that was chosen. It rises in proportion to the threads' idle time.

## Each step

The rush at a third of its size: 1,480 a second for 28 s on two cores, a cap of 333 Mbit/s, 7,500 descriptors, 5% loss and 100 ms. Browsers are scripted. These are **single runs** of development builds, on a busy Xeon.
Other work took 0.6 of a core in the first, and 0.1 to 0.3 in the rest.

| Each with those above | `joined` | Joins a core-second | POSTs an arrival, with refusals | Signals an arrival |
|---|---|---|---|---|
| Before | 0.61 | 659 | 6.1 | 0.49 |
| Listening, from a queue of 250. A reply is one buffer, and its cards are no longer parsed on the way out | 0.93 | 1,023 | | |
| The limit on callers | 0.96 | 1,070 | 4.5 | 0.24 |
| Listening from 100, and repeats dropped once they have been answered | 0.96 | 1,122 | 4.3 | 0.12 |
| Cards for children made while listening, and [6250](6250-what-filled-a-small-origin.md) | 0.98 | 1,077 | 4.2 | 0.10 |

**In the simulator, listening changes little for viewers.** There a request costs no processor time, and the video is real. Thirty tabs of `tabs` were joined by 1,200 in 3 s, under a cap of 60 Mbit/s, on three seeds:

| | `served` | Join p50, s | p99 |
|---|---|---|---|
| Asking again | 0.887, 0.847, 0.866 | 6.0, 6.4, 6.2 | 12.2, 11.0, 11.7 |
| Listening | 0.886, 0.851, 0.863 | 5.9, 6.3, 6.2 | **12.5, 12.6, 12.9** |

With cards made while listening, and those of 6250, the first seed gave 0.882, 5.8 and 12.2 s. Otherwise the slowest 1% are later. We have not traced why; a listener gets no new parents to probe when its first two fail.

## At full size

Release builds, by turns with `79e77a00`, on an idle virtual machine of 32 EPYC cores. *After* is `89560cac`, which also has other work of that hour. The rush had the machine to itself, and the other four ran side by side.
Browsers are scripted, and links emulated. Every run was valid, with no violation.

| `make storm` | Figure | Before | After | Goal |
|---|---|---|---|---|
| `RATE=4444 DURATION=90 CORES=4 LOSS=0.05 ROUND_TRIP_MS=100` | `joined` | 0.824, 0.911, 0.884 | 0.984, 0.957, 0.973 | 0.995 |
| | Median join, s | 1.91, 1.07, 1.21 | 0.75, 0.88, 0.76 | |
| | `joins_per_core_s` | 1,015, 1,141, 1,162 | 1,346, 1,330, 1,383 | |
| | `origin_peak` | 0.44, 0.43, 0.46 | **0.46, 0.44, 0.49** | 0.35 |
| | Descriptors, thousands | 19.3 | 19.3 | 12 |
| | Longest still, s | 1.0, 0.7, **92** | 1.0, 0.7, 0.9 | 1.5 |
| `RATE=1000 CORES=3` | `joins_per_core_s` | 805, 796, 834 | 887, 872, 888 | About 1,600 |
| `RATE=700 CORES=3 PAID=1` | `joins_per_core_s` | 499, 501, 532 | 535, 523, 529 | About 1,200 |
| `RATE=1500 CORES=1` | Joins a second | 890, 1,030, 1,264 | 1,205, 1,226, 1,248 | |
| `RATE=4500 CORES=1` | Joins a second | 746, 851, 1,037 | 1,113, 811, 1,026 | |
| | Share of the row above | 0.84, 0.83, 0.82 | 0.92, **0.66**, 0.82 | 0.8 |

**Only the watchers' goal is met.** The same old code had given `joined` 0.65 to 0.84 on another machine, so compare only within this table. The gain with tickets is within the noise.
In the third run before, a watcher stopped for good. Its logs were not kept, so that is not traced, and nothing here is known to fix it.

## What stands in the way

- **`joined`.** All who come in the first 4 s now get in, where under 40% did. The loss is in the next 10 to 20 s: first every socket is taken, and then the cores have too little to spare for those who come back.
- **Descriptors.** A join holds its socket for about 2.5 s with no loss, of which 1.2 is measuring its uplink. That alone is 11,000 at this rate, before the panel, the losses and the queue. Closing in between would cost a second handshake.
- **Bytes.** A join takes about 10 kB: 3.2 for TLS and its certificate, 2.8 for 24 cards, 0.6 for naming the parents, and 1 for 19 packets' headers. So 0.35 of the cap is the mean, and catching up goes above it. Cards in binary would save about 0.7 kB.
- **The processor.** A join in the rush takes 0.73 ms and 3.3 POSTs. In a development build, TLS's handshake is 21% of the time, the role's thread 27%, system calls 14%, and allocation and copying 17% across all of them. No function has 4%.
  At 1,000 a second, a quarter of the POSTs are the panel's and the dashboard's. Asking those less often would delay news of a shortage, so it was not done.

Not tried: a page that is served with the policy on RTP, which could join in one POST less.

## What did not help

- **More attempts after a refusal.** Waits of 1, 2, 3 and 16 s put four attempts inside 8 s, and not three. But the server admits no more, and refusals cost it time.
  In a model of the door alone, `joined` was 0.9916 against 0.9910, and ignored callers came back in a wave. The waits stay at 1, 4 and 16 s.
- **mimalloc.** Side by side at 700 a second, it gave 1,052 joins a core-second against 1,001, where three equal runs had differed by 0.6%. An idle viewer's own memory went from 3.6 to 4.8 MB.
  With huge pages it gave 1,104, and 17.8 MB. One program is both server and viewer, so it is not shipped.
- **Cards from the origin.** We had suspected its children's signals. Scripted browsers never call it, so they are no part of these figures.

## What it costs

- A tab that makes another request while it listens needs a second connection. A real one does, when it has measured its uplink or asks for a lease. The script does neither while it is queued.
- A listener that turns out to have little upload has made most of its cards for nothing. No real browser has been timed in a long queue.
- If a listener's connection breaks, it asks again only when its place ends.
- A place holds about 2 kB at the tracker, and there are 32,768 at most.
- The dashboard hears of a listener's wait only with its next request, so its queue drains some seconds late.
