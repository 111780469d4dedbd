# 1343. The simulator's prices, again

[Gathered writes](1340-what-kept-sockets-open.md) made a message much cheaper than the table said. We took the new price from a storm on four cores: its processor time, less STUN's threads, less 400 µs for each handshake.
That gives 9 µs a message, for 26, of which 1.4 is the role's. STUN's 9 µs held. The handshake's price was kept, and not measured again.

The check was another storm, of 800 browsers a second on one core. The real origin let in 517, 547 and 583 for each core-second, over 25 s. The simulated one let in 569, over 10 s, in one run.

Nothing was compared on several cores or at a distance, where [the model was worst](1213-servers-that-cost-something.md). It still has no limit of 20,000 descriptors, and does not delay signals.
