# 746. Two skips that stay

## Parting two healthy origins

They change places, and viewers skip to the next keyframe. We built this fix as a trial, and did not keep it.

- Each heartbeat gave the date of the newest generation that had been signed, and one more was sent whenever that changed.
- Once heartbeats were 0.1 s overdue, the standby asked its children for their newest manifest.
- One that was signed later than that date showed that the origin lived. The standby then stayed passive for as long as such manifests kept pace with its clock.

With that, `parting_two_healthy_origins_costs_viewers_nothing` passed, and a lost origin was still replaced within 3 s. But eight of the 65 other tests that we ran failed.
All of them part the origins, or hold up their heartbeats, to bring a takeover about. The same is done in the simulator's tests and the audit's scripts.
Each would need another way to do that, and someone to check that it is as strict.

The design also has a gap. While the two are parted, the standby no longer learns that the origin [reaches few viewers](583-an-origin-that-reaches-nobody.md), since one child that gets manifests would keep it passive.
That would trade a skip for darkness, so it needs a rule of its own first.

## The last object of a lost origin

A viewer who has only HTTP loses [the object that was being made](580-a-lease-from-the-standby.md). We tried objects of one generation in place of four, which is the least there can be, at four times the requests.
That viewer still lost one generation more than a viewer with peers, at 5 of 20 moments of loss. A generation is pushed to the swarm once it is durable, but must be asked for over HTTP, and the origin can die between the two.

So only another holder could serve it. The standby would have to fetch the lost origin's last generations from its children, and make objects of them. We have not built that.
