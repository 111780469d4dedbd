# 740. A queue was taken for silence

**How it showed.** In two runs of the audit on a busy machine, the standby [took over from a healthy origin](594-takeovers-with-no-fault.md). On an idle one it did not.

**The cause.** A heartbeat counted only if it echoed a stamp that was under 0.6 s old. That shows that it is no replay, but it also makes a slow round trip look like silence, though heartbeats keep coming.
The first records did not say why the standby had taken over, so now it says. We then ran `browsers`, and stopped its two delay lines in turn for 0.14 to 0.32 s, which is how late they had been in those runs.
Of six such hiccups, each had the origins change places, each time because the other "did not hear this one in time". With the fix, none did.

**The fix.** A heartbeat whose own stamp is later than any before is no replay either, so it counts with an echo of up to 1.5 s. The standby takes over for silence only once no such heartbeat has come for 0.5 s.
A late one still shows an origin that is behind its feed or reaches nobody. It is not used to date keyframes, which takes it to have come at once.

**The cost.** Where the round trip between the origins is over 0.1 s, a takeover is later by the excess. Someone who holds heartbeats back and releases them slowly can put one off for 1.5 s, and not 0.6.

**What is left.** If the path stops altogether for 0.6 s, the two are [parted](746-two-skips-that-stay.md), and change places.

**The audit's check** also flagged the rightful takeover from an origin whose uplink it had slowed, since the two signed within one second. That one change is now excused if the first stops within 0.15 s.

**The tests** are the last three in `crates/proto/tests/hostile/failover_silence.rs`.
