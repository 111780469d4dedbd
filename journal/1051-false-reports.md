# 1051. Figures and messages that were false

Each was found by using the player and the dashboard. `web/test/figures.test.js` now compares the figures with what real browsers did.

| What was said | The cause | The fix |
|---|---|---|
| Every browser that left was a failed start | On `pagehide` the page joined again as a new viewer, in case it was brought back. That viewer reported once, and was gone. | It only says goodbye, and joins again on `pageshow` |
| So could be a visit that ended before its second report | Its only report said that it was connecting | See below |
| Offload was 99.5% while nothing played | What is played was taken to be the audience times the mean bitrate | There is no figure for a second with no new video, and what viewers miss is taken off |
| A pause was a wait for a tap, with a picture 25 s old | It had no state of its own | `paused`, which counts in no other figure of screens. An older origin reads it as `other`. |
| The broadcast had not begun, when it had stopped | `/status` did not say which | It has `has_begun`. An origin that was restarted cannot know, so the page then says only that it is not on air. |
| A newcomer got no fallback | Its 10 s ran in only one state, and began again at each change | One wait covers all the states that await a picture |
| Upload was off, while another tab uploaded | The choice was read once | Players follow it, in the same page and in others |
| A ticket that was cut short was for another broadcast, and one too long was a bad link | One error stood for all | Three errors. A short signature is called cut only if the header names Ed25519, so a seller's wrong algorithm is not blamed on copying. |
| `--repackage` was advised for HEVC | The advice did not look at the codec | It names the codecs |

Our first guess for the first row was that the survey took a last report for a restart. It was right to: the page did restart.

## A viewer who leaves between two reports

| Option | For | Against |
|---|---|---|
| Report the first picture at once (not built) | Exact | Every newcomer in a crowd calls sooner, and for most browsers that call is their last, made before their uplink is measured |
| Report on leaving (not built) | No cost while joining | A page that is closing cannot wait for its worker's message |
| **Count a departure as a failure only after a refusal, or a reported wait of 5 s** | No traffic | Someone who gives up sooner is not counted at all |
