# 3250. No end for an audience on the edge

**Found by** the sixth outside check, as a regression of [journal 2754](2754-a-closed-pipe-is-not-the-end.md). If the origin died just before the pipes closed, apps on HTTP and HLS players waited for ever. With `--rewind` there was no replay either.

**Causes.**

1. The standby signed the end after 30 s. It then saw that it had no child and no lease, took its takeover to be in vain, and gave way before the end was sent. Nobody holds a lease at an origin that has no video.
2. HLS players did not count as an audience, at either origin.
3. With no child and no lease it served the end for only a second.
4. After 15 s without the other origin, a takeover empties the HLS index, so that no number is given twice. A run that has only the end left it empty, and there was no playlist to end.

**Fix.** One record, `Callers`, says whether the audience reaches this origin: as children, with requests for leases, or with requests for playlists. It decides whether to sign, whether a takeover was in vain, and how long to serve the end. An end that has been signed is never given up, and a takeover that only ends keeps the index.

A standby that stays for a replay has no time limit: it signs the end 3 s after the first call. That wait lets the other origin be heard first, if it was the standby that was cut off.

**Tests.** The last three of `closed_pipes.rs`, `core/nobody_signs_the_end_for_the_edge.py` and `core/nobody_signs_the_end_for_hls.py`. No simulation ends its input, and the five everyday sets of `make paired` that we ran were unchanged.

**Cost.** An origin that has been asked for a playlist in its last 12 s exits after the delay bound, and not after a second.
