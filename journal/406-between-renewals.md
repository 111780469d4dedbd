# 406. The dashboard went blank between renewals

**How it showed.** With eight viewers, all on leases, the dashboard at times had no figure for delay or for the share played.

**The cause.** Such viewers report when they renew, which is up to 25 s apart, and a report fades to nothing in about 20 s. It was hidden while leases were so small that viewers kept asking for more.

**The fix.** After a report that came with a lease, the figures stand for as long as a lease can last. It costs nothing that we know of.

**Test.** `the_dashboard_counts_those_who_play_on_a_lease_as_watching_and_not_as_queued`, in `simulated`.
