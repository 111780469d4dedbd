# 5252. An app's tick

**The problem.** An app took 2% of a core at 2 Mbit/s, against a roofline of 0.16%. In a flat profile, cipher and codec were a tenth.
Waking was over half: 125 times a second, at 91 µs each, most of it in the kernel and in cold caches.

## Options

Prototypes, mostly one run each on a busy machine. The processor is that of real `swarmcast watch` processes on shaped lines. Delay is simulated, with 1,000 viewers and a model of the tick that the simulator does not ship.

| Option | % of a core at 250 kbit/s, 2 and 8 Mbit/s | `delay_s.p50` |
|---|---|---|
| A tick of 8 ms | 1.32, 1.96, 4.04 | 1.58 |
| The same, with one flush for each batch | No gain | |
| The same, with AES-GCM | No gain | |
| **16 ms, with one flush** | 0.90, 1.45, – | 1.69 |
| 24 ms | 0.73, 1.23, 3.14 | 2.00 |
| Runs of packets from viewers | **Failed:** `wire_cost` rose to 1.272 | 0.24 s more |

One flush saves no time by itself. It is there because a packet bears the time at which it is sent, and a reply that bore the time of an earlier arrival would look like a queue.

A pacer that saves up only 10 ms would lose a third of its upload to a tick of 16. The prototype raised that for every viewer. What shipped lets it save up only for as long as a packet has been kept waiting, so a prompt node, and the simulator, are as before.
An owner's limit must allow a burst of one tick, and so lets 95% of itself through, where it was 98%.

## What shipped

Ten processes on two cores of a 32-core machine, by turns, three times. The new build also has [fewer segments](5253-an-apps-memory.md) and [AES-GCM](5254-aes-and-runs.md).

| kbit/s | % of a core, before | After | Median | Seconds behind, before | After |
|---|---|---|---|---|---|
| 250 | 0.30, 0.33, 0.31 | 0.35, 0.23, 0.24 | 23% less | 1.57, 1.62, 2.20 | 1.55, 2.15, 2.17 |
| 2,000 | 1.47, 1.50, 1.37 | 1.22, 1.01, 0.98 | 31% less | 1.12, 1.17, 1.06 | 1.11, 1.06, 1.06 |
| 8,000 | 2.76, 3.20, 2.85 | 2.88, 2.18, 2.17 | 24% less | 0.68, 0.58, 0.91 | 0.73, 0.74, 0.75 |

The machine had three times the other work during the new build's runs, and its host took time from the first of them. At 250 kbit/s either build starts about 1.6 or 2.2 s behind.

**What stands in the way.** It still wakes 60 times a second, and a longer tick costs more delay than is allowed. An app that has a browser among its children does not coalesce at all.
