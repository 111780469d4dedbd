# 3011. A match's first browser is never fed

**Found by** `web/test/off-air.test.js`, which failed now and then.

**How it showed.** A page was opened just as the encoder connected to `serve`. It played 8 to 26 generations by HTTP, took the origin as its parent for all lanes, and then got no video for seconds, or for over a minute.

**Cause.** An encoder's first second comes in a burst, whose generations have almost the same date. A lease that is granted then says that they are well under 5 ms apart. While the core downloads, the page's opening reckons by that how far the stream has got, and so it came to generation 500 or more when 20 existed.

The viewer took that guess for a fact. It asked its parents to push from there, and its receive window, which holds 512 generations, filled with ones that did not exist. With no edge and a parent that had granted its lanes, it did not go back to HTTP. The viewer also bounded the interval where the opening did not, so what it had just fetched seemed seconds old, and it asked for generation 476.

**Fix.**

- The window and the pushes begin at the newest generation that the origin has named.
- The guess only tells the backlog from the live stream, and the first manifest of a later date corrects it.
- The opening and the viewer bound the interval in one place.

The origin's estimate is as it was. A pause in the input would still put any guess ahead, so the viewer has to bear a wrong one.

**Tests.** `web/test/first-burst.test.js` skipped 241, 289 and 378 generations in three runs without the fix, and none with it. `a_guess_at_where_the_live_stream_is_gives_way_to_a_manifest_of_a_later_date` covers the correction.

With ten broadcasts at once, and each page opened within 1.2 s of the encoder's start, 4 joins of 40 stopped for as long as they were watched, and 2 more skipped. With the fix, none of 90 did either.

**Cost.** None that was measured.
