# 1884. The HLS replay was described by its ending alone

**Found by** the outside check of 0.5.0, reports 6. A silent closing slide made two players play the whole match in silence.

**The cause.** The master playlist was made from the last heading and the last minute.

**The fix.** It lists [each language](1883-hls-languages-went-by-position.md) that the window has, and [always has sound](1885-silence-in-hls.md). After the end, its target and rates are taken over every piece. Segments are called independent only if all are.

**Tests.** `a_replays_master_playlist_describes_all_of_it_and_each_language_keeps_its_number`, `hls_replay_is_described_by_its_end.py`.
