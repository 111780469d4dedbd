# 7507. An overstated rate kept the cap

**Found by** the outside check of 0.7.0, serve 5. A match with two viewers declared 3000 Mbit/s, or its encoder said 150. Of 16 newcomers to another match, 1 played, and the server sent 0.6 Mbit/s of 40.

**The cause.** Bookings are priced at the declared rate. A stream keeps what it has booked of the cap that it was lent, and this one had booked it all.

| Option (only the last was built) | Against it |
|---|---|
| Refuse a rate over the cap | Two viewers at a third of the cap book it all too, and an encoder's word does not come through the API. |
| Keep a multiple of the present rate | A still picture at half-time would give away the room for the second half. |
| **Keep bookings up to four times the highest rate so far** | A match that has shown only a slate is sure of less, and asks for the rest by its audience. |

The same bound is on the room that a stream needs for those who come and go, or that would take an equal share. The edge's budget is divided as before, since a place there is a promise of its whole price.

**The tests** are in `origin/budget/mod.rs`, and `serve/overstated_bitrate_shuts_other_matches.py`.
