# 3752. A dropped seller's viewer cannot go back to live

**Found by** the ninth outside check. After `ticket-issuer` was changed on air, a viewer who had rewound pressed Live, and was told that the ticket was invalid.

**The cause.** A page leaves the swarm after 30 s of old video with nothing forwarded. Going live begins a new session, with a new holder's key, so it looks like a newcomer.

**It is open.** These were weighed, and neither was built:

- *Accept any ticket that has been in use,* as [old video does](3206-a-dropped-seller-and-old-video.md). New viewers could then join on a thief's ticket, which `a_sellers_key_is_replaced_on_air_and_those_who_are_watching_go_on` forbids.
- *Keep the holder's key for the next session,* which [its server would accept](3751-a-dropped-seller-and-a-trackers-pass.md). But a session takes the date and the terms from its first pass, which is safe only because no earlier pass for that key can be replayed. The page must carry over all of `Credentials`, from one worker to the next. That is the one to try next.

**The test** is `player/dropped_seller_bars_the_way_back_to_live.mjs`.
