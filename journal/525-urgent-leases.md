# 525. Leases that could not wait for the swarm's growth

**How it showed.** With no edge, the first viewer with no UDP was refused at eight times the bitrate, with nearly half of the cap unused.
And when an edge went down for 10 s, six viewers who had nothing else played 92% of their 70 s, though the origin could have carried them on half of its cap.

**The cause.** [The ledger](216-one-ledger.md) puts new leases after the three and a half copies with which any swarm would like to be seeded.

**The fix.** Two kinds of lease on the origin's own port come before that: the first, where there is no edge, and that of a viewer with a place on the edge who asks for the origin instead.
They leave the share for joins, what those who live on top-ups need, and 2.7 copies of each rendition. That figure makes the first lease need six times the bitrate, as the documents say.
A first form left two copies and forgot the top-ups, and phones that lived on those played 71 to 87%. They are granted only while the audience is in under 200 prefixes, and its own upload carries it in comfort.

On 6 seeds each, the first viewer was served throughout at six times the bitrate, and the six played all of the outage. The homes beside them lost nothing.

**The cost.** Meanwhile a small swarm is seeded with as little as 2.7 copies. Viewers who hold places on the edge can bring that about by falsely asking for the origin.

**What is left.** Those for whom the cap has no room still lose the edge's outage, as do all beside a larger swarm that uses the cap.
A small office still needs more than twice its rate. With four viewers and 16 Mbit/s, pacing, joins and the seeding that is kept for a swarm yet to come leave 9.1 Mbit/s, and four leases take 9.4. With two viewers, no swarm could be kept ready at all.

**Tests.** `the_first_viewer_with_no_udp_gets_in_at_six_times_the_bitrate_and_harms_nobody` and `an_origin_with_room_carries_those_who_have_only_the_edge_through_its_outage` in `simulated`, and `promises/first_tcp_viewer_refused.py`.
