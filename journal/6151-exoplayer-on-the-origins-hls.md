# 6151. ExoPlayer on the origin's HLS, and one writer of playlists

**The problem.** ExoPlayer stops for good once a playlist has stood still for 3.5 targets, or after four refusals ([4850](4850-an-android-library.md)). A viewer's own HLS holds its request and sends blank lines. A cache cannot do that for a crowd.

## Half-time

All but the last of these were judged from ExoPlayer's source, and not built.

| Option | Judgement |
|---|---|
| Hold each request at the origin | One connection for each television, for a quarter of an hour. |
| Drop one old segment every few seconds, which counts as a change | It lasts for two minutes. |
| Gaps of real length | The player's clock stands while it has no samples, so it would fall out of the window. |
| Number every entry by the clock | It signs nothing more, but puts two to five gaps after every segment of the match. |
| Gaps of no length for every player | ffmpeg and VLC do not know the tag, and six players' breaks have been tuned without it. |
| **Gaps of no length for ExoPlayer alone, counted in each cut** | Chosen. It costs 12 bytes for each piece, and one more playlist in the cache. |

Nothing is signed in a break, but nothing need be. Both origins work out the fillers from the clock, and the next cut counts more than either can have listed.
A term's first cut adds none, since the dead origin may have listed that piece already, and the player would get it twice. Where two origins count differently, nginx's `ETag` shows it, and the numbers jump.

ExoPlayer reads only a playlist's first date, so its timeline would leap by the whole break when the first half slid out. With no dates it would change quality to the wrong segment. So **its dates leave out the breaks.**

## Before kick-off

| Option | Judgement |
|---|---|
| A provisional master playlist | A player never reloads it, so it would lack the languages and renditions for the whole match. It would also need a place before prices are known. |
| Slow redirects | Twenty are followed, four times over, so the wait has an end. |
| **Blank lines, and then a broken connection** | Chosen. The player tries again at once, and joins like any newcomer, so the wait needs no lease or ticket. |

That does hold a connection, so an origin takes only 512. It also serves those who come in a break with no window.

## Measured

Media3 1.4.1, with default settings and no listener, under Robolectric. Nothing was decoded. Kick-off came after 30 s, and the break lasted 80 s. This is one run, on loopback.

| Player | Errors | Playing after kick-off | After the break |
|---|---|---|---|
| Behind nginx, with a ladder | 0 | 7 s | 5 s |
| The same, opened in the break | 0 | | 7 s |
| At the origin, with `--rewind` | 0 | 7 s | 1 s |
| The same, opened in the break | 0 | | 1 s |

The test in Rust had one run too. Three players lived through both waits. A fourth, opened just as the break began, never played, which is known issue 6154.

The last two rows went on closer to the newest segment than they began, and each buffered five times in the next minute, for under a second.

## One writer, and still two segmenters

Four places wrote the tags of media playlists. They now share `media::hls::MediaPlaylist`. It is not in `hls`, which needs the log, and so Unix, and lies above `node`.

The viewer's segmenter was not replaced by the origin's cutter. That cuts whole generations, into pieces of up to 2.5 s. The viewer's cuts at any packet, which VLC's segments of 1 s and the low-latency parts of 0.5 s need, and it goes on through skips and changes of rendition.

## Shaka, opened in a break

A proxy tried four answers on a viewer's HLS: a placeholder or an empty playlist, each with and without `CODECS`. Shaka stopped on all, with error 4053 for the placeholders. Blank lines did not keep it waiting beyond its 10 s. So that known issue stays.

**Tests.** `through_any_breaks_exoplayers_playlist_grows_and_takes_nothing_back`, those in `waiting_room.rs`, and `exoplayer_on_the_origins_hls_waits_for_kick_off_and_lives_through_half_time`.
