# 314. A pass was never replaced

**How it showed.** The origin was restarted with `--require-tickets`, or without it, while relays and viewers ran on.

- Tickets turned on: a relay went on serving anyone, and viewers with no ticket played 100%. Viewers who had a good ticket were told that they had none.
- Tickets turned off: a relay served nobody, but was counted as supply. One of 12 newcomers played. And a link whose ticket was no good did not play the free stream.

**The cause.** A node learned whether the stream was paid for from its pass, and asked for a pass only once. A paid origin accepted a pass that said that the stream was free.

**The fix.**

- On a paid stream, no tracker or parent accepts a free stream's pass. So whoever gets video has been told to ask for passes, even a relay of an older release.
- A viewer follows the origin's signed time, which has the date on a paid stream and on no other. It asks for that at each new run, and now also when it is told that its ticket is missing.
  If the terms have changed, it drops its children or stops asking them for passes, and exchanges its ticket again.
- A viewer whose ticket is refused on a free stream watches without one. `swarmcast relay` is still told.

Asking for a new pass at every run would have been simpler, but would add an exchange for each viewer to every takeover.

**What it costs.** Each ticket is exchanged once more when the terms change. A relay of 0.3 that joined a free stream must be restarted when it becomes paid.
A separate tracker never hears from the origin, and takes the terms from its link, so it must be restarted with the new one.

**Tests,** in `hostile`: `once_tickets_are_required_those_who_have_one_play_on_and_serve_nobody_else`, `a_relay_that_keeps_its_pass_from_a_free_stream_gets_nothing_of_a_paid_one`,
`once_tickets_are_dropped_those_who_had_one_serve_anyone_until_they_are_required_again` and `a_ticket_that_is_no_good_keeps_nobody_from_a_free_stream`.
