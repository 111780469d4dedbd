# 3785. Some holes in an HLS input are missed, and some are made up

**Found by** the ninth outside check. It is **not fixed**, and no fix has been tried.

**Missed.** A hole is known by a leap in the sequence numbers. There is none if a packager starts again from 0 in an outage (150 pictures), or if the rest of a half-saved segment leaves the playlist (26).

**Made up.** Parts that were noted as missing are not cleared by their whole segment, which has another name. Numbers that leap with nothing lost also count as a hole.

**Test.** `holes_in_hls_input_are_misjudged.py`, which is expected to fail.
