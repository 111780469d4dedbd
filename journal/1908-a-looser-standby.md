# 1908: A standby that needs no ticket made a paid stream free

**Found by** the outside check of 0.5.0, operator 4.

**How it showed.** With `--require-tickets` left off the standby, `check --strict` passed, nothing warned, and after a takeover anyone watched.

**Cause.** Heartbeats have each origin's terms, but those served only to tie the clocks. `check` compared them only for trackers.

**Options.** The looser origin could take on the other's terms. But it may not know the sellers, and two origins that are restarted in turn could then never drop tickets.

**Fix.** A free origin takes nothing over from one whose last word was "paid", asks for tickets for its copy of old video, and warns. A file keeps that word through a restart. `check` compares each origin with the link. Under `serve`, the terms come from the shared list already.

**Tests.** `a_standby_that_needs_no_ticket_takes_over_only_from_an_origin_that_needed_none`, and `check_passes_a_standby_that_needs_no_ticket.py`.

**Cost.** Such a pair has no takeover until it is put right, and turning tickets off on air costs one restart's gap.

`make paired`, run once for 1907 to 1909 together, gave the same figures before and after.
