# 324. The edge behind a reverse proxy, and old releases

**How it showed.** An origin and its standby each stood behind [the shipped proxy](../deploy/nginx/proxy.conf), with a certificate that the edge trusted.
When the origin died, the edge answered every request for the HLS playlist with 502.

**The cause.** There were two. For a proxied origin, [journal 315](315-the-edge-fetched-in-the-clear.md) had nginx verify a public name, and one `location` can verify only one, which was not the standby's.
And nginx took the 502 of the dead origin's proxy for an answer, and did not ask the other.

The origin also had to guess from its own flags what the edge would meet. It guessed wrong for a proxy that was not named, for an origin with both a proxy and a certificate, and for a pair of which only one was proxied.

**The fix.** The edge always expects the stream's own certificate. The origin writes that to `edge-certificate.pem`, for a proxy to show under the name `origin.swarmcast.invalid`.
A 502 sends nginx on to the other origin. In the same run, 8 of 8 requests were then answered.

**What it costs.** A proxy in front of an origin with an edge needs a second `server` block.

## Releases that no longer work together

- An edge that kept its files from 0.3 was served as a stranger and went on fetching in the clear, and the origin said nothing. It now raises the warning `edge_outdated`.
- `swarmcast check` only warned of a tracker of 0.3. On a paid stream it now fails, and says that the tracker refuses passes. Viewers beside such a tracker still had a picture within 0.4 s, from the origin.

**Tests.** In `processes`, `an_edge_fetches_through_the_shipped_proxy_whatever_certificate_that_shows_to_viewers`, `an_edge_finds_the_playlist_when_the_first_of_two_proxies_has_lost_its_origin`
and `the_origin_warns_of_an_edge_that_still_has_the_key_of_release_0_3`. For `check`, `a_tracker_of_release_0_3_fails_only_a_paid_stream`.
