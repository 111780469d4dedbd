# 1111. The time through trackers and parents

**The problem.** A restarted origin has no partner to [tie its clock to](1110-tying-the-standbys-clock.md), so every viewer must have a nonce signed again. Each browser opened a socket for that, and `served` was 0.63 with 10,000 of them.
The same handshakes came back every ten minutes, and the origin signed once for every eight viewers.

**The fix.** Whoever has several nonces hashes them into a Merkle tree, and asks with the root as if it were a nonce. One batcher with no key serves trackers, parents and the origin.

| Choice | Why |
|---|---|
| Nonces and nodes of 16 bytes | A forger can have the root of a tree of 2^40 nodes signed early. With 8 bytes it would then need only 2^24 hashes to lead a new nonce into it |
| Pairs are sorted before they are hashed | Any path from a fresh nonce proves the order of events, so sides need no bits |
| The root fills two of the old list's nonces | Viewers of any version can still read a signed time, and be told to upgrade |
| Requests go to the parent of least depth | The mesh has no direction of its own. Depth rides on manifests, in three bytes |
| Only the first asker repeats, with a new nonce | A repeat on the way would add its wait to the reading's error |
| An asker also tries one parent at random | A depth can be a lie |

**What it gains by itself.** With 2,000 simulated browsers, and the origin down for 2 s of 90, on one seed:

| | Before | After |
|---|---|---|
| `served` | 0.9810 | 0.9935 |
| `on_time` in the worst 10 s | 0.908 | 0.998 |
| `stalled` | 0.043 | 0.022 |

**A wrong guess.** We let requests wait 10 ms for each other, and charged for replies as they left. A flood of 50,000 a second then ran up such a debt that two of six joins failed. A reply is now paid for when its request is accepted.

**Not built.** A restarted origin could tie itself to the last date in its log. Video would then seem older by the whole outage, and a changed delay bound would go unheard.

**The cost.** A reading errs by its way up, which is now several links. Video therefore seems a little older after a restart, and late in a long visit.
A viewer with no parents refreshes when it next has a socket open, or opens one after 150 s.
