# 3770. Two encoders were off air at once, and export gave neither

Found by the ninth outside check. The off-air file had 5 pictures of 296, and `export` said nothing of it.

**Cause.** The two sessions have one input number, and their records alternate. The reader has one session open, and ended it at every switch. The losses that it noted were thrown away.

**Fix.** Sessions are sorted into lanes in which none overlap. Each lane is read by itself, into a file of its own. `--raw` writes one after another. Losses are said, and one with no known reason fails the export.

**Test.** `two_off_air_encoders_are_not_exported.py`.

**Cost.** A folder is read once to find its lanes, and once for each.
