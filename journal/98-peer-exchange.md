# When to ask neighbours, and when a tracker

**The problem.** Four rules decided it: neighbours first among tabs, a fallback of its own when trackers were stuck, a turn for
trackers when neighbours had named nobody new, and another when the stream was stale. For a tab, each visit to a tracker is a TLS
handshake. And in a shortage everyone was named parents that were full, called them, and dropped them: 300,000 times in one run
of 150 s, with STUN taking half of all that the origin could spare.

**Now** there is one peer exchange, used whenever trackers are dear or no help, and one watchdog.

- **A viewer that spares the tracker goes back only when its stream has been late for 4 s,** and then backs off exponentially.
  In a shortage the tracker has nobody better to name.
- **Nobody names a parent that has leased 80% of its uplink,** so a shortage causes no calls. On 400 joins to a swarm of 500,
  that took `wire_cost` from 1.497 to 1.480 and left `served` as it was (one seed).
- **A tab makes one offer a second,** after a burst of 30. The limit is now in the signalling, where the cost is.
- **A viewer that has lost every parent calls the same ones again.** Channels are kept for 20 s, and NAT mappings last longer, so it
  is back one round trip after its line is. Two thirds of the final's faults are of that kind. In a storm of 2,800 this changed
  `served` by nothing (0.859 against 0.860); what it saves is the origin's bytes. That a channel survives 20 s of silence is what
  the lab assumes, and has not been measured in a browser.

**Not done:** peer exchange that is always on for native viewers. A tracker costs them one datagram, and
[entry 33](33-introductions.md) found that its choices are better. Tabs too do better the more parents a tracker names
([entry 96](96-one-websocket.md)), perhaps because a newcomer's first parents are mostly newcomers, who know few others.

Keeping fewer parents did harm: with no reserve and at most 14, `on_time` was 0.993 against 0.9985.
