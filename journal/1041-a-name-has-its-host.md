# 1041. An HLS name always has its host

**The problem.** The origin left the broadcaster's own hosts out of names, so that several CDNs would share. A player cannot know which hosts those are, so it tried every address without its host.
A viewer whose playlist had a 16 s break from another host, under the match's paths, saw the match instead. [Two hosts of the broadcaster's also counted as one](921-another-query-is-other-video.md).

| Option | Why, or why not |
|---|---|
| Name by content | Playlists have no hashes, so a player would not know what to ask for. |
| The whole URL, as it is | It would publish a token in the origin's path to every viewer, and viewers with tokens in theirs would match nothing. |
| **Scheme, host and port always, and the path from the playlist's folder** | Chosen. It deletes the origin's list of own hosts, and the player's second kind of name. |

A player now takes its playlist's folder for the origin's only on that playlist's host. Before, a stitcher's `/break/` made the CDN's `/break/9.ts` into the match's `9.ts`.
The site lists hosts that have the same video in `mirrors`. A mirror with a path is refused, since ignoring the path would vouch for more than the site meant.

**What it costs.** A site whose viewers ask another host than its origin does saves nothing until it lists both. Each piece is longer by its host, and viewers can read the name of the host that the origin follows.

**What is left.** A site that attaches one stream's link to another stream's playlist on the same host still has the two folders taken for one.

## A paywall was opened in silence

An origin that followed a token-protected playlist gave its segments to anyone with the link, which is in the page. Looking for a token in the address would miss a path, or a list of allowed IP addresses.
So the origin guesses nothing: an HLS input needs `--require-tickets` or `--public-input`.

**Tests.** `hls_viewers_own_break_is_replaced.py` and `hls_paywall_is_opened_in_silence.py` in `audit/cases/media`, and `web/test/hls-store.test.js`.
