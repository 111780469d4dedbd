# 2358. A steady queue was miscounted

Found by the outside check of 0.5.0, operator 13: 25 waiting apps read as 17 to 38.

The figure was the waiting that viewers reported, averaged over 3 s. A viewer in a queue calls only every 5 s, and those who came together call together, so the figure swung with their phase. A longer average would lag as much as it smooths.

A tracker now lists up to 64 who wait for each rendition, each until 1.5 s after its next call is due. Beyond that, or while it is dropping requests, the estimate stands.

Tests: `operator/steady_queue_is_miscounted.py`, and the one in `tracker/waiting_list.rs`.
