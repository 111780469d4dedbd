# 7008. An origin that named itself as its partner took the broadcast

**Found by** the outside check of 0.7.0, operator 8. An origin was rebuilt from the survivor's settings, with only `domain` changed. It heard no partner, ousted the healthy origin, and stopped viewers on HTTP.

**Cause and fix.** Nothing compared the two names. It now refuses to start.

**Test.** `origin_that_names_itself_takes_the_broadcast.py`.
