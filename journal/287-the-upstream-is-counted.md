# 287. What goes to an HLS upstream is counted

**How it showed.** It was known, and the documents admitted it: an origin's requests to an HLS upstream, and its TCP acknowledgements, were outside the cap. They come to about 1 to 2% of all the renditions' rates.

**The cause.** The HTTP client opened its own sockets, so nothing could ask the kernel what they had sent.

**The fix.** The client is given our sockets, beneath TLS and any proxy. After each read and write they pay for all that the kernel has sent, as an RTMP encoder's connection does. That is never refused, since there is no stream without it.
While the node is ahead of its cap, a read first waits for up to 20 ms.

**What it cost.** Those bytes now come out of the stream's share. Each new connection also pays 816 bytes ahead, for its lookup and for closing.

**What is left.** The kernel acknowledges what fits its receive buffer before we read it, so that part is paid for a moment late. We have not measured this on the wire.
A reverse proxy in front of the origin is another program, and what it adds is still outside the cap.

**Tests.** `what_is_sent_to_the_upstream_counts_against_the_cap`.
