# What lay idle, and why a viewer waited

**The problem.** A low `served` did not say whether the swarm was short of means or had failed to use them. `supply` is a mean over the
whole run, and leaves out the edge and the relays. To find why the slowest viewer was slow, one had to guess its host from the trace, run
again with `--story`, and read some hundreds of lines.

## Idle capacity

The report lists every second in which a wanted frame was not watchable, with the unused cap, budget, relay capacity and upload.
They come from the links, not from what nodes say of themselves.

- **Which seconds.** Counting those in which someone was queued would mark every join, though a newcomer who starts from the keyframe before it
  asked has lost nothing. Unserved frames add up to exactly 1 − `served`, so we use those. A skipped frame is dated when it was made, and the
  shortage that lost it may be up to 8 s later.
- **Weighted by the unserved.** One viewer waiting beside an idle origin for a minute would otherwise hide a crowd waiting at a full one.
- **Two shares.** `broadcaster_could_serve` is what the cap, budget and relays had room for at the lowest rendition, and `anyone_could_serve`
  adds the viewers' upload. They are upper bounds: they charge no overhead, and ask neither whether a path exists nor whether the
  viewer's downlink could take it.

`few-holes.toml`, seed 1, serves 0.41. Its origin had room for 4% of what was missed, and the viewers' idle upload for 90%.

## Accounts

`sim --why N` keeps each viewer's diagnostics, and prints those of the N slowest and the N who missed most. The lab's own measurements
choose them, since a viewer that is wrong about itself is the interesting one.

We did not have the lab name a cause. That would be a second model of the core's decisions, out of date at its next change. The account
knows one event, the change of join state. It counts all others by the name and reason that they give themselves.

The first version counted dropped packets too. They were four fifths of all drops, nearly all of them stragglers on closed connections, and are left out.

In the same run, half of all waiting was spent admitted and receiving, but too little to start, and only a quarter in the queue.
