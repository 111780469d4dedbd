# 1082. Visits and the cap

## The problem

At 1,000 first visits a second and a cap of 1 Gbit/s, those watching froze for up to 30 s, and almost nobody joined. There were two causes.

## Room for resends

Room is kept for every unacknowledged byte, and the stream is paced as if that had been sent. Strangers could have all that the stream spared, and a quarter more as room, which left the pacer nothing.

Not counting the room would break the cap when stalled downloads wake. It now comes out of the strangers' budget, as far as the two together pass half of the cap.
We first took it from every budget. A small origin then has a quarter less for honest visitors while an attacker holds the window, and no stream was freezing there.

## Downloads that never finish

All downloads shared the cap equally. A visit is now admitted whole, at its request for the page, at the rate that the budget can serve. The rest get a page of 400 bytes that reloads itself.

- That refusal comes after TLS, since a reset can say nothing of when to come back.
- The wait is a turn in a queue, spread by half either way, up to about 30 s.
- Nobody is refused while downloads are idle, or asking for the page alone would be a cheap way to keep others out.
- With a large cap, one write is up to eight segments. This was not timed by itself.
