# 1082. Visits and the cap

## The problem

At 1,000 first visits a second and a cap of 1 Gbit/s, those watching froze for up to 30 s, and almost nobody joined. There were two causes.

## Room for resends

Room is kept for every unacknowledged byte, and the stream is paced as if that had been sent. Strangers could have all that the stream spared, and a quarter more as room, which left the pacer nothing.

Not counting the room would break the cap when stalled downloads wake. It now comes out of the strangers' budget, as far as the two together pass 20 Mbit/s.
We first drew that line at half of the cap. In the audit's `hoarded_window`, at 12 Mbit/s, the slowest honest visit then took 3.1 to 7.0 s, against 1.6 and 2.3 s before. It now takes 2.2 and 2.8 s.

## Downloads that never finish

All downloads shared the cap equally. A visit is now admitted whole, at its request for the page, at the rate that the budget can serve. The rest get a page of 400 bytes that reloads itself.

- That refusal comes after TLS, since a reset can say nothing of when to come back.
- The wait is a turn in a queue, spread by half either way, up to about 30 s.
- Nobody is refused while downloads are idle, or asking for the page alone would be a cheap way to keep others out.
- With a large cap, one write is up to eight segments. This was not timed by itself.

## Measured

`make storm RATE=1000 DURATION=24 CORES=4 PAGE=1`, without Chromiums, on an idle machine. One run each, and the two changes were not timed apart.

| Round trip | Origin | Joined within 8 s, a second | Longest still, swarm / HTTP, s | Fullest second |
|---|---|---|---|---|
| None | Old | 0 | 29 / 0.2 | 91% |
| None | New | 163 | 0.2 / 0.2 | 86% |
| 100 ms | Old | 0 | 11 / 11 | 84% |
| 100 ms | New | 152 | 0.2 / 0.2 | 82% |
