# 3807. A paused origin billed its pause

**Found by** the tenth outside check. Release 0.5.0 has it too. The first origin of a pair was paused for 30 s of 50. The bill had 136 to 144% of what was played, and an offload of 95% at the peak where there was none.

**Cause.** The first reading after waking multiplied its stale count of viewers by the whole time since the last.

**Fix.** A reading counts for 3 s at most.

**Cost.** A pause can still add 2 s for each viewer. An origin so starved that its readings are over 3 s apart bills too little.

**Tests.** `an_origin_does_not_bill_for_the_time_that_it_stood_still`, and `operations/paused_origin_bills_its_pause.py`.
