# 7300. A second half that came after the end was dropped

**Found by** the outside check of 0.7.0, operator 3 and screens 4. With `--rewind` and `--end-after`, an encoder that returned after the end had its key accepted and its connection reset, and nothing was said. A restart forgot the end.

**The cause.** The listeners outlived the thread that read their encoders. That thread also ended for each input by itself, so one of several inputs that was away for too long was lost in the same way while the others went on.

| Option | Verdict |
|---|---|
| Refuse with a reason | Not built. The second half is still lost. |
| Execute the program again | Not built. It breaks the encoder's connection, and plain ffmpeg does not call again. |
| Take the end back in the core | Not built. Viewers and playlists have been told of it, and it is signed. |
| **Start another `Server` on the same socket, as `serve` does for an idle stream** | Chosen. To the core, the log and the other origin it is a restart, which they already survive. |

**The fix.** `Attendance` ends all inputs at once, under the locks that a new connection takes, and only if none is connected. The listeners are `Inlets`, which keep a caller waiting: TCP and SRT hold its bytes, and the UDP port keeps up to 4,096 datagrams.
An origin with `--rewind` whose log ends with an end starts in the replay, and signs nothing. One that sees the other origin go live begins a run too, where it used to exit, and so does one whose own encoder stays away while the other goes on.
At first such an origin then waited for ever, having had no encoder to wait out. It now takes the end from the log that it follows.

A pair also left the first group of the second half out of its log, whenever opening that took over 150 ms: a run began no earlier than its own start. Our first guess, that the end was too recent, was wrong. The run is now told since when its encoder has waited, as is an idle stream of `serve`. `second_half_reaches_only_one_origin.py` shows both faults.

**What stays.** Without `--rewind` the origin exits at the end, as promised, so a later encoder finds the port closed. `watch` and HLS players stop at an end, so the guide now advises 1,800 s.

**Tests.** `an_encoder_that_returns_after_the_end_begins_another_broadcast_even_after_a_restart`, and `encoder_that_returns_after_the_end_is_lost_in_silence.py`. That passed on a mere warning, and now needs the second half played and exported, by a pair too.
