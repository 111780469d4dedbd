# 5,000 browser joins a second

**The problem.** The final brings 4,400 tabs a second, each with a TLS handshake, and the gateway had one thread. The simulator does
not charge for a processor.

`cargo bench --bench cost -- browsers` runs the shipped tracker on loopback. Each tab does a full TLS handshake (X25519 and an ECDSA
P-256 certificate), opens its WebSocket, is named six parents, exchanges an offer and an answer with each, asks STUN twenty times and
announces. Tabs come at a steady rate for 30 s, whether or not the tracker keeps up. The gateway now has a thread for each
150 Mbit/s of its cap, on up to three quarters of the cores.

| Tabs a second | Machine | Admitted | With an answer | First answer, median | Tracker's cores | MB |
|---|---|---|---|---|---|---|
| 2,500 | 8 cores, shared with the tabs | 2,500, 2,500 | 2,499, 2,497 | 11, 9 ms | 3.1 | 400 |
| 5,000 | The same | 4,987 | 2,058 | | 3.4 | 374 |
| **5,000** | 8 cores of an idle EPYC, and the tabs on others | 5,000, 5,000, 5,000 | 4,576, 4,930, 4,825 | 1.6, 1.2, 1.1 s | 6.4 | 350 to 384 |

**So it takes 5,000 on 8 cores, with nothing to spare:** 1 to 8% of tabs had no answer before they left, and a sixth of STUN requests
went unanswered. We did not find whether the tracker or the crowd was the limit. One thread still handles every datagram.

- These machines allow a process 20,000 descriptors, so at 5,000 a second a tab stayed 3.2 s, where a real one stays about ten. The
  50,000 open sockets of that have not been tried.
- A join costs the gateway's threads about 1 ms, and TLS is a small part. The profile is flat: some thirty small messages, each with
  its system calls and wake-ups.
- **A wrong start:** the first crowd offered a P-384 key share, as its library does by default. That took most of the tracker's time,
  and it admitted about 100 a second. Browsers offer X25519, but a stranger can choose the dear one.
