# 7005. A standby's fast clock ended every buyer's stream

**Found by** the outside check of 0.7.0, operator 2. A standby that only stood by, with its clock two hours fast, ended the stream of all twelve buyers.

**Cause.** Viewers take the date, and refusals, from either origin.

**Fix.** Heartbeats carry the sender's date, and an origin that stands by signs and judges by the leader's. An admitted viewer also ignores a refusal from the passive origin. An origin of 0.7 drops a heartbeat with a field that it does not know, so it is sent the date only twice a second.

**Not chosen.** Keeping the old leader's date after a takeover. A wrong date would then pass from one origin to the other for ever, though both clocks had been put right. So a fast clock still does harm once its origin leads.

**Tests.** `a_standby_whose_clock_is_fast_ends_nobodys_ticket` and `standbys_fast_clock_ends_every_buyers_stream.py`.
