# 2902. A ticket renewed in a pause moved the picture

**Found by** an outside check, as known issue 1981. With a new ticket a second after a live viewer paused, the picture moved by 1 to 2 s either way, or went live.

A new ticket makes a new session, which seeks to the old one's place. So near to live, three things went wrong.

| The cause | The fix |
|---|---|
| Live video was kept from the element only until the module for rewinding had come, and not until the seek was made | It is kept from it for as long as a place is sought |
| The new timeline was still catching up, so the place seemed to be at its end, which means live | A place up to 10 s beyond that end is waited for |
| An empty queue was taken for the end of the video, so the element started at whatever it had taken in | That takes the real end, or a second with nothing more |

**The tests** are `web/test/rewind-start.test.js`, one for each, and `player/new_ticket_in_a_pause_loses_the_place.mjs`.

**The cost.** A seek to the last moment of an interrupted broadcast can take a second longer.
