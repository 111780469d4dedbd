# What a node costs

`make bench` measures four things over loopback, and the results (`docs/results.md` at `7020bd0`) have every run that took
turns with an older version. The shares here are from `perf` on a busy Xeon, unless they say otherwise. Single runs
there differ by up to a half, so they showed us where to look and prove no gain.

## First pass

| Where | The profile said | We did |
|---|---|---|
| Origin | The portable ChaCha20-Poly1305 was about a third of its time | `ring`'s assembly on native targets. The portable crate stays for WebAssembly, and a test holds the two equal |
| Tracker | Drawing suppliers 15%, a set of a million addresses 11% | Fetch all the lots before judging any; keep 8-byte hashes of addresses |

That left three targets missed on the slower of our two processors, an EPYC.

## Second pass

| Where | The profile said | We did |
|---|---|---|
| Origin | Its one thread was full, and 63% of that was the kernel | From a cap of 500 Mbit/s a second thread sends (`udp/courier.rs`). The two are about equally busy |
| Every socket | `epoll` takes a lock for each datagram in *or out*, even if nobody waits: 5–6% of the EPYC's tracker was in releasing locks of that kind | `poll`, which watches only while it waits |
| Every socket | A system call for each datagram, and packet details that nobody reads | `sendmmsg` for what segmentation offload cannot merge; the details are turned off |
| Packed viewers | Each had buffers of its own to read into, to seal in and to send from, all cold by its next turn | A thread's nodes share them. The next viewer's state and packet are fetched during this one's turn |
| Packed viewers | Notes woke the conductor every millisecond (3%), and every reading of a socket ended with an empty one | Notes wait up to 50 ms in a shared process; a short batch ends the reading |
| Tracker | The set of addresses 6.6% | They are put in 256 at a time, so the cache misses overlap: 1–2% |
| Tracker | An index with 36 bytes for each viewer, and 42 entries fetched to choose 14 | 8 bytes each; shelves hold what a draw compares. 257 MB became 187. The same seed gives the same report |

By turns on the EPYC, packed viewers went from 130–138 a core to 148–189, and the origin from 91.7–93.2% of its cap to
93.8–93.9%, where its pacer holds it. The tracker went from the baseline's 8,300–8,900 joins a second to 11,800–13,200.

**The second thread and the cap.** The gate counts a datagram before the thread sends it, so a thread that stalls could
add what it holds to a later second. It holds at most 530 kB, and the gate's cap is lower by that much.

## Third pass

The tracker was bound by datagrams: sending was 68% of its time, and a join sent about 15. Introducing eight newcomers
with one postcard ([entry 33](33-introductions.md)) took it from 9,800–13,100 joins a second to 23,000–27,000.

## What did not help

| Tried | Result |
|---|---|
| `aws-lc` for the cipher | 0.86 µs a packet against `ring`'s 0.90 |
| `aws-lc` for signatures, which are about a tenth of a packed viewer | 40 µs against 51, so 2% in all, and it lacks `verify_strict`'s checks. `ed25519-dalek` 3 also takes 51 |
| `aws-lc` for X25519 | 34 µs against 53, on about 3% of a 40 s run. Not worth a second implementation |
| Huge pages for packed viewers | 28 and 29 CPU seconds against 29 and 29, for 45% more memory |
| Link-time optimisation of the whole program, and unpacking the stream's key once for all signatures | 191, 170 and 180 packed viewers a core against 185, 165 and 180, run side by side. The build takes twice as long |
| Letting the tracker's crowd sleep when it has nothing to read | We suspected that its spinning slowed the tracker's sends. Each datagram cost about the same, and the crowd fell behind with its adverts. |
| The simulator built for its own processor | 93, 88 and 83 CPU seconds against 95, 88 and 84, for 6,000 viewers. With profile-guided optimisation too, 84, 81 and 73, and the same report; we did not add that to the build. Its profile is flat, with nothing over a tenth |

`sendmmsg` alone had saved 0.1 µs of 1.2 a datagram, and the first pass dropped it. It came back together with the other
changes, which we did not time one by one.

## What is left

**Packed viewers have no margin on the EPYC.** The profile there is flat: the kernel 42%, coding 11%, Curve25519 10%, the
cipher 7%. Waking less often than each millisecond would be cheaper, but would blur the delays that the lab emulates.

Nine runs there since the second pass range from 148 to 189, and three under `perf` gave 133, 156 and
130. A third look found no work to leave out. The lab could share signature checks between a process's viewers, or pass
their packets without a socket, but then they would no longer cost what viewers cost.

**The tracker's time** is now about half kernel, and a quarter drawing suppliers and finding entries among a million. Much
of the kernel's part is *receiving*, which loopback charges to the sender and a real network would not; a network card has
its own cost, which we have not measured.
