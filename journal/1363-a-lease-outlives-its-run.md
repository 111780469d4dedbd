# 1363. A lease outlives its run

**The problem.** A viewer on HTTP alone [needs no time](1110-tying-the-standbys-clock.md) at a takeover, but it did need the new epoch and its keys. Each asked a tracker, from 0.75 s into the silence, and a browser's request is a TLS handshake. For 400,000 that is over a minute of a large match's trackers, with their pictures standing still.

| Option (only the last was built) | Why not |
|---|---|
| Every lease names the standby's next epoch | It does nothing for a restart, and such a key outlives its ticket |
| The new run answers for the old one's objects | An object must never have two contents, and a cut-off origin goes on making them |
| A public file with the present keys | It would open a paid stream |
| A note under the old objects' key | The new origin cannot tell which of those keys are recent, so an expired ticket would get video at each takeover |
| **A note under a key of the minute** | |

Trackers already have dated keys, for places, so each grant of a place adds four bytes. The note is named like an object, so no cache's rules change, and a request for it is held as one for an unmade object is. A holder thus hears of the new run as its first generation becomes durable.

**Turns.** The new origin must still see some places, to keep room for all. So a holder renews at a random time within 5 ms for each holder, which it reckons from its place. That is at once in a club, and no sooner than usual in a crowd.
It waits likewise, for 24 s at most, before it tells a tracker that fetches bring nothing. Of 20,000 holders, about 600 call in the first 3 s.

**The costs.** In a crowd, a viewer learns up to 24 s later that the edge has failed, or that the new run has other terms or follows a reboot. A ticket that ran out in the four minutes before a takeover can buy the new run's first 256 objects.
Leases on the origin's own port are not carried over, since that origin must know whom to serve.
