# 3682. A new ticket ended the fallback

**Found by** the ninth outside check. On a full origin, a viewer on `fallback="auto"` saw nothing in the 40 s after a timely renewal. With `fallback="ask"`, their consent was forgotten.

**Cause.** The element made a new fallback for each ticket. That joined as a newcomer, while the old session held the place.

**Fix.** The fallback outlasts a renewal. A player's folder ends with its ticket, and the session does not depend on that, so hls.js goes on in the same folder with the new one.

**Tests.** "the fallback takes a new ticket in the folder that holds its place" in `web/test/renewal.test.js`, and `player/new_ticket_ends_the_fallback.mjs`.

**What is left.** A page cannot alter the requests of a browser that plays HLS by itself, or of a television. By the code, the first still starts again as a newcomer, and a cast still ends. Neither was run.
