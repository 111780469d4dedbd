# 2309. The queue took the places after an outage

**Found by** the second outside check of 0.5.0. A lone origin with separate trackers was away for 70 s. Of five who had been watching, three lost their places to the queue.

**Cause.** A viewer whose only parent was the origin took its failed calls there for a symmetric NAT. Its tracker then saw it starve, and sent it away for having no path.

**Fix.** A viewer that has connected before learns nothing of its NAT from an origin's silence. A tracker sends no member away for its path while it hears no origin, or for 10 s after, as a new origin does.

**Test.** `those_who_were_watching_keep_their_places_through_a_lone_origins_long_outage`, and `core/queue_takes_the_places_after_an_outage.py`.
