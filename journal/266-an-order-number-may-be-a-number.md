# 266. An order number may be a number

**How it showed.** The guide says to put an order number in a ticket's `sub`. A ticket with `1234` there was refused, and one with `"1234"` played.

**The cause.** The claim was parsed as a string, though nothing reads it.

**The fix.** It may be any JSON value.

**What it cost.** An origin of 0.3 still refuses such a ticket.

**Tests.** `a_ticket_must_be_for_this_stream_at_this_time`, and `audit/cases/operations/numeric_order_is_refused.py`.
