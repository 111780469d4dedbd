# One budget for strangers

## The problem

The origin had a share of its cap for the page, another for signalling, one for STUN and one for the tracker. Each was modest, and nobody
had added them up. One address with no ticket that asked for all four at once left current viewers 37% of the stream. Offers that the
origin passed on were charged to no share at all, and neither was the dashboard: eight loops fetching its script put 23 times the cap on
the wire.

## Choices

| | For | Against |
|---|---|---|
| Smaller fixed shares | Little to change | A join storm needs most of the cap for one kind of traffic, and then for another |
| A fixed limit for each prefix | Simple | A carrier's NAT puts hundreds of honest viewers in one prefix |
| A fair queue for each prefix | Exact | STUN and the kernel's replies cannot be queued, and a queue is memory that a stranger fills |
| **One bucket, with a floor that rises with recent use** | No queue; an idle budget is anyone's | Only approximately fair |

Only the last was built. The budget is what the stream can spare, and at least 22% of the cap. Each kind of traffic and each prefix has a
meter of its last second. The more that either has used, the fuller the bucket must be before it may draw. So a heavy user gets what the
others leave, and with no competition one prefix may have 80%. The stream draws on the cap directly and strangers must leave it a quarter
of the burst, which is all that "below the stream" takes. Prefixes are hashed with a secret into 4,096 meters, and sources that can be
forged are counted apart from those that TCP has proved.

## What it does

`make audit` runs each attack for 25 s against a 12 Mbit/s origin with 24 viewers, and counts on the wire. One run each:

| Attack | Fullest second, before | After | Viewers played, before | After | Memory, before | After |
|---|---|---|---|---|---|---|
| Every service at once | 95% | 95% | **37%** | 100% | 18 MB | 16 MB |
| The dashboard's files | **2,346%** | 95% | 100% | 100% | 13 MB | 15 MB |
| Unread downloads | **299%** | 93% | 100% | 100% | **791 MB** | 62 MB |
| One huge STUN request | 95% | 94% | **21%** | 100% | 103 MB | 15 MB |
| Many costly ones | 95% | 90% | **56%** | 100% | 14 MB | 15 MB |

Meanwhile a browser from another prefix fetches the page, signals and asks STUN. It takes 0.5 s with no attack, and 2.5 s under the worst.

## A wrong guess

We thought that a small extra weight for a prefix's own use would put light users first. It did for TCP, which retries within
milliseconds. But the tracker's replies come in bursts that pull the bucket below everyone's floor, so an honest STUN request was refused
half of the time, and one audit in a few lost a browser to three refusals in a row. A prefix with under an eighth of its class now has
half the floor. The unit test that showed 94 refusals in 189 shows none.

An eighth proved too little once the tracker's replies took more of the budget: one browser's page is more than that of all downloads, and under the worst attack
it took 6.5 to 8.5 s. Any prefix with under 60% of its class is now light, and the page takes 3 s.

## What is left

Many prefixes get many shares. A forged flood from random sources is held to its class's ceiling, and honest requests of that class
compete with it on equal terms.
