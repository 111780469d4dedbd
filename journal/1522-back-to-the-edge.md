# 1522. Back to the edge

**How it showed.** We added the deaths of a tracker and the origin to [an overload](1520-overload-that-passes.md). In three runs of seven, some apps on HTTP stood still, for up to 7.8, 11.6 and 24.6 s.

**A wrong guess.** A standby has never been called by its edge, so it might refuse that along with newcomers. We had it look the edge's name up (`65907ec0`, on the branch `overload-deaths`), and three runs were clean.
But nginx had logged no refusal in the bad runs, and in the worst only one watcher of four stood still. The three clean runs were luck, and we took that out.

**The cause,** from reading. After two failed fetches a viewer asks for the origin's own port, and then avoids the edge for 25 s. A takeover can cause those failures. The standby, by then busy with those whom the trackers refuse, resets the viewer as a stranger. A viewer changed servers only once in a run of failures, so it stayed.

| Option | Why not |
|---|---|
| The port lets in whoever has a lease on it | It cures only this cause of silence |
| Change servers after every few failures | A viewer with no TCP at all would ask for ever |
| **Go back to the edge if the port gives no answer before it has brought anything** | |

If both stay silent, a viewer that has been fetching asks for each in turn. A test in the hostile rig has the port refuse it.
