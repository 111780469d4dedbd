# 7605. Holders were told that they were queued while the origin was down

**Found by** the outside check of 0.7.0, edge 7.

**Cause.** They asked a tracker for the origin's own port, were refused, and then heard nothing. Only a response cleared a refusal.

**Fix.** A refusal lapses once later requests have had no answer for 4 s. Until then, a holder may still say `queued`.

**Tests.** `a_refusal_stands_until_later_requests_go_unanswered`, and `edge/holders_are_told_queued_while_the_origin_is_down.py`.
