# 258. `check` asks each server who it is

**How it showed.** `check` said that an edge reached a standby that it had never heard of, and passed one that was set up for an earlier key. Both served nothing. It also passed a tracker that had another stream's link, and refused everyone.

**The cause.** Any 404 through the edge was a pass, and so was any cookie from a tracker, and any answer at all on an origin's TCP port.

**The fix.** An origin answers the edge's probe with the first digits of its stream key, its role, and whether the edge showed the right key. That key and the prefix of objects' names both follow from the stream's key, so a file that has one has the other.
A tracker now serves `/status`, and `check` compares its stream, and whether that is paid, with the link's. An origin's TCP port must answer as that stream's origin. The file for nginx is unchanged.

**What it cost.** A server of 0.3 does not say who it is, so an edge in front of one, or such a tracker, gets a warning. No object is fetched under a lease, except by the trial over TCP port 443.

**Tests.** `it_fails_an_edge_or_a_tracker_that_belongs_to_another_stream_or_origin`, and in `audit/cases/operations`, `check_passes_a_useless_edge.py` and `tools_miss_a_bad_tracker_and_certificate.py`.
