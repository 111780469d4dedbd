# 1213. Servers that cost something

**The problem.** The simulator gave servers infinitely fast processors. It served the final's 4,444 browsers a second, where a real origin on four cores [took about 1,000](1084-a-distant-rush.md).

| Option | Judgement |
|---|---|
| A fixed limit on joins a second | It would only repeat the figure that it was given, and could show no fault in the shedding |
| Timing the simulated server's own code | It has no TLS and no system calls, and a seed would not replay |
| **A price for each kind of work, in front of the real admission and cap** | Chosen |

All cores share one queue, and the role's thread has a second. Callers' segments wait for both. That wait goes to the real `Admission`, and bytes go through the real `Egress`.
Those two hash addresses with secret keys, which the simulator switches off so that a seed replays.

## Against real storms

The prices came from a profile of an origin that kept up, and none was fitted to these rows: 400 µs a handshake, 28 µs a message, ten STUN packets of 3.3 µs for each connection on one thread, 23 µs a refusal, and 16 ns a byte of the page.
Both columns are of the code as it was [then](1084-a-distant-rush.md), with four cores, 1 Gbit/s and 24 s of arrivals. The simulated stream was 100 kbit/s, since real scripted browsers take no video. Each simulated figure is one run.

| Joined within 8 s, a second | Real | Simulated |
|---|---|---|
| 1,000 first visits a second, with the page | 161 to 163 | 188, and watchers lost nothing |
| 4,444 a second, nearby | 1,141 and 1,283, before a last change to admission | 912, and watchers lost nothing |
| The same at 100 ms | 972 to 1,009 | **520,** and those on HTTP played 61% |

So the first row is within a fifth, and **the others are not.** At 100 ms the simulated origin fell 5.8 s behind, and took 20 s to recover.
The real one did much the same until it dropped repeated signals and left a backlog of video to the kernel. Neither is in the model, which is the likely cause, and we have not shown that.

**A wrong guess.** We first counted all who began to play, and got 245. A third of those had been told to come back, and had waited for over 8 s.

The table now has the prices of a gateway with a thread for each core: 26 µs a message, and two STUN packets of 9 µs on any core. Those have not been compared with a storm.
