# 2301. A relay with an expired link stayed ready

**Found by** the second outside check of 0.5.0. A relay whose link to a whole server had expired carried nothing, but stayed up and gave 200 at `/readyz`. With one match's link it exits.

**Cause.** Each match's thread failed, and was started again, as after any other error.

**Fix.** All matches are carried on one ticket, so a refusal of that, or of the relay's version, now ends the program with its remedy. The server's clock decides, so a relay with no match to carry finds out at the next one.

**Test.** `a_relay_of_every_match_exits_once_its_link_has_expired`, and `serve/relay_with_an_expired_link_stays_ready.py`.
