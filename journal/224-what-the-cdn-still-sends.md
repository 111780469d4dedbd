# 224. What the CDN still sends

**The question.** With 16 browsers, servers sent a quarter of the bytes. The goal for 150 is 15%. What would be left at that size, and how should it be measured?

## The measurement

These were chosen before the runs.

- **Each machine has an edge of the CDN,** 20 ms from its viewers, with its own packager on the same clip. One CDN at the origin would have been 200 ms from a fifth of the viewers at 5% loss, which is no CDN, and would have flattered the swarm.
- **The share is of what the players were given in the same run.** A run of hls.js alone as the baseline costs as much again. It would also be kinder, since that sends 112% of the video in IP bytes.
- **Six minutes.** A newcomer's first 12 s of video come from the CDN whatever we do. In three minutes they alone would be about 9%.
- **Two kinds of churn:** the rig's usual faults, and the replacement of [entry 206](206-comparing-loaders.md).

## What a trial with 18 browsers showed

Once a viewer was in the swarm, it took nothing from the CDN. All the cost was at two moments.

**Joining.** Most newcomers took four or five segments, not three. The loader waits only for a swarm that has brought some of the last 6 s ([entry 204](204-how-long-to-wait.md)), and one that is being joined has brought nothing.
So the fourth segment was fetched whole, a second before the swarm began to bring it. For its first 4 s a swarm is now expected to carry everything. The deadline is unchanged, so this cannot cause a stall.

**Returning.** A viewer who was cut off for 13 s took 32 s of video from the CDN. The download that the cut had held up looked like one that the swarm was slowing, so the loader left the swarm for 10 s, just as it had come back.

| Evidence of an outage | |
|---|---|
| No verified video for 2 s | That is also how a link looks that is too narrow for both, which is the case that the rule is for. |
| The download has not moved | After an outage TCP backs off for seconds more, and a starved download does not move either. |
| **No bytes at all from the swarm for 2 s** | A swarm that sends nothing is in nobody's way. |

Our first test of this passed without the fix, because the CDN came back as soon as the swarm did. It now keeps the CDN away for longer.

## With 150

[The results](5351-results-up-to-0.6.md#beside-an-hls-service) have the table: 14.0% and 14.2%. Of the video that players took from the CDN:

| MB | Within 30 s of arriving | Within 30 s of a freeze or a cut, or of its end | At any other time |
|---|---|---|---|
| `rig-hls` | 639, for 218 visits | 387, for 131 faults | 0 |
| `rig-hls-churn` | 1,096, for 373 visits | | 0 |

A visit now costs 2.9 MB, which is three segments. The rest cannot be had from a swarm that keeps only the last 8 s. We did not run 150 without the two changes.
