# 265. A stopped rendition has no share of a relay

**How it showed.** With the first rendition stopped, two relays of 30 Mbit/s were counted as 102, and viewers were admitted on that.

**The cause.** A relay divided its whole uplink among the live renditions, and left a stopped one the share that it had had.

**The fix.** A stopped rendition's share is 0. The same two relays now count as 56.9 Mbit/s.

**What it cost.** Nothing.

**Tests.** `a_relay_is_ready_and_counted_once_though_the_first_rendition_has_stopped`, and `audit/cases/operations/relay_depends_on_the_first_rendition.py`.
