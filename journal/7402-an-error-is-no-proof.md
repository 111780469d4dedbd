# 7402. An error is no proof

**Found by** the outside check of 0.7.0, browser 6, and screens 7, 8, 9 and 11.

| The page said | When | Now |
|---|---|---|
| "Its server now has another broadcast", for good | A proxy answered for a dead origin with JSON | Only status 200 with a `stream` counts. Even then the page keeps asking, and plays if the right key returns. |
| "The broadcaster has taken it down" (only read) | A proxy answered 404 for a dead server | Only a 404 with no body, as ours is, counts. |
| "You may be offline" | The link was cut in its name, and the server answered 404 | It says that the server has no such broadcast, and keeps trying. |
| "The broadcast goes on" | The viewer had paused, and the encoder had stopped | It says that no video is arriving. |
| "This broadcast is full", and no more | The viewer had turned upload off | It adds that those who upload get in first. |
| That it uploads | In a replay | That line is hidden. |

The space bar also pressed whichever button had last been clicked, and so left full screen. It now pauses, unless the keyboard reached that button.
`serve` says so if it has no page. The page for an unknown address no longer blames only the link.

**Tests.** `web/test/air-watch.test.js`, the last in `web/test/states.test.js`, and `browser/proxys_error_is_taken_for_another_broadcast.mjs`.
