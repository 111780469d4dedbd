# 1110. Tying the standby's clock to the origin's

**How it showed.** A viewer plays nothing of a run until that run's origin has signed the viewer's nonce. For a browser that took a TLS handshake with the standby.
With 10,000 simulated browsers, `served` was 0.67 to 0.85 through a takeover. On real sockets, 60,000 needed 14 s.

**The fix.** Each heartbeat bears its sender's clock. A heartbeat that said `a`, and arrived when the standby's clock read `b`, gives a chain of causes:
the viewer sent its nonce, the origin signed it, the origin read `a`, the standby read `b`, the standby dated a generation. The standby signs `a` and `b` with its first manifests, in 23 bytes.

| Option (only the last was built) | Why not |
|---|---|
| Every viewer reads both clocks when it joins | It doubles the readings, and a standby that is restarted makes them all worthless |
| Only [the time through parents](1111-the-time-through-parents.md) | It adds a trip up and down the swarm to every takeover, and does nothing for viewers on HTTP |
| Trackers sign the time with a delegated key | A stolen one could make old video pass for live |
| A plain offset between the clocks | It is false once either has stood still |
| **Both readings, with their order checked** | |

The plain offset was our first design. But let the origin be frozen for 20 s and then wake. A newcomer reads its clock, and by the offset what the standby made 20 s ago is live.
So a viewer uses a tie only if its own reading is no later than `a`, and only for video dated after `b`. A freeze anywhere in the chain then makes video seem older, never younger.

The standby therefore picks a heartbeat from before its first keyframe, and keeps to it. Those who joined in the last moment ask for the time, as do those of origins whose terms differ.

**The cost.** The standby's video seems older by one heartbeat's journey, until the next reading.

**What it gains by itself.** With 2,000 simulated browsers over 90 s, on one seed, `stalled` fell from 0.032 to 0.007, and `served` stayed at 0.958.
We had expected 0.99. The rest was [another fault](1115-a-queue-lost-to-the-cap.md). With that fixed too, `takeover-tabs.toml` gave 0.9964 on seed 1.

**What is left.** A viewer on HTTP alone needs no time, but still asks a tracker once for the new epoch and its keys. It keeps its place.
The standby could draw its next epoch in advance, so that every lease could name it. A key handed out so early would outlive its ticket, and we did not build that.

**The tests** are in `crates/proto/tests/hostile/time.rs` and `crates/proto/src/viewer/tests/clock_sync.rs`.
