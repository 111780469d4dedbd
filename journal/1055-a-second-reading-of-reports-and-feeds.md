# 1055. A second reading of the false reports, the HLS segments and the television feeds

We read each test that [1030](1030-television-feeds.md) and [1050](1050-segments-that-stand-alone.md) to 1052 had changed, and tried their neighbours on real processes. All figures are single runs on a busy machine.

## Tests that had become weaker

| Test | What it had lost | Now |
|---|---|---|
| A hidden tab forwards; so does one with no SIMD | With room at the origin for both, the taker's picture proved nothing of the giver | The giver must carry over half of what the taker gets. It carried 80% and 91%. |
| `ladder_loses_sound_that_goes_back.py` | It no longer looked at a plain export | It counts that too |

The metered test's wider cap cost nothing. With its limit left out, the tab sent 2,783 kbit/s where 500 is allowed, and the test failed.
New tests hold the other side of three fixes: a real failed start counts, a viewer with no ticket gets no fallback off air, and a test that waits for its own program is not starved.

## What broke

**"Upload off" was forgotten** where storage is forbidden or full, as soon as the site moved the player, changed its ticket or added another. The page now keeps a choice that it could not store.

**A PAT of over 42 programs** spans packets, and the tables that were kept for a new ffmpeg had only its first. They now have all. We found that by reading, and saw no harm from it on air.

**Keyframes that grow rarer** still give segments with none. With four keyframes 0.6 s apart and then gaps of 4 s, the target was 2 s and 5 segments of 12 had none. Some of those do not begin with the program's tables.
A target of 4 s for every stream would cover that, but put players of whole segments 12 s behind, not 6. So it is a known issue. The target never changed within a run, and no segment was over it.

**One picture of 225 was lost** under a ladder whose feed went from progressive to interlaced and back. We did not trace it. The deinterlacer holds one, and ffmpeg rebuilds its filters at a change of size.

## What held

| Trial | Result |
|---|---|
| hls.js, with keyframes 3 and 10 s apart | 10 of 10 joins played |
| Sound by RTMP at 22.05 and 44.1 kHz, in 5.1, marked as HE-AAC, and with 60 ms of jitter | Each was one frame short of its file in 20 s, as 0.4.0 was at 44.1 kHz. In an export, the missing one was the priming frame, before the first picture. We had no true HE-AAC encoder. |
| Drift of 0.5% either way, with up to eight channels | Mended by 2 to 4 frames, and decoded with no error |
| A ladder on B-frames, 1080p50, 10-bit 4:2:2 at 59.94, 96x54, portrait, and pixels of 80:33 | Every picture, in the right shape |
| A ladder on sizes that fall, rise in steps or turn over | Every picture |
| A PAT of 59 programs, or a PMT of three packets, with a ladder or none | 200 of 200 pictures |
