# 745. Two origins with one key

**How it showed.** Two origins had one key and were not a pair, and their viewers met by way of a tracker. Each [stepped past the other's epoch](20-epochs-and-time.md) eight times, and then the loser's viewers stayed dark for good.

**The cause.** Those viewers took up the winner's epoch from their neighbours, and never go back to an earlier one. But only the winner can sign its time, so they could play none of it.

**The fix.** An origin that will step no further says so in its signed time. A viewer that has played nothing of the later epoch then goes back to its own origin's, and ignores later ones while the origin goes on saying so.
That keeps the order of what is played. Our first version played one generation twice, which had been waiting its turn from before the viewer left that epoch.

With 2 to 40 viewers, in eight runs, everyone played all of the last 30 s.

| Option | Why not |
|---|---|
| Parents pass on requests for the time | It needs two new messages, and the loser's viewers would watch the other origin's video |
| The loser signs a time for the winner's epoch | It knows that epoch only from manifests, which may be replays |

**The cost.** Neighbours from the other side are of no use, so each side has less upload than it seems to.

**What is left.** The picture still breaks while the two outbid each other, which took about 20 s. A viewer that has played the winner's video and is then moved to the loser stays dark until it is started again.

**The test** is `two_origins_with_one_key_leave_the_viewers_of_neither_dark`, in `crates/proto/tests/hostile/origin_disasters.rs`.
