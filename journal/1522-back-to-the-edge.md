# 1522. Back to the edge

**How it showed.** We added the deaths of a tracker and the origin to [an overload](1520-overload-that-passes.md). In three runs of seven, some apps on HTTP stood still, for up to 7.8, 11.6 and 24.6 s. We kept no logs of those.

**A wrong guess.** A standby has never been called by its edge, so it might refuse that along with newcomers. We had it look the edge's name up (`65907ec0`, on the branch `overload-deaths`), and three runs were clean.
But nginx had logged no refusal in the bad runs, and in the worst only one watcher of four stood still. So we took that out.

**One way to stand still for 25 s,** from reading. After two failed fetches a viewer asks for the origin's own port, and then avoids the edge for that long. A takeover can cause those failures, and a busy standby resets the viewer as a stranger.
We thought that it never went back, but our first test passed with no fix: it asks for the edge once. If that request is lost, it stays.

Now, if the port gives no answer before it has brought anything, the viewer gives up that lease, and so asks until it has another. A viewer that has never fetched anything does not, or one with no TCP would ask for ever.

In three more such storms, at `1729c83a` and with eight apps on HTTP, their longest stills were 1.3, 3.3 and 1.8 s. The generator kept up only in the second. That does not prove that this was the cause, since three runs were clean by chance before.
