# What a node costs

`make bench` measures four things over loopback; `docs/results-machines.md` has every run. Loopback charges
the sender for the receiver's half of the kernel's work too, so the kernel's share is overstated.

| Where | The profile said | We did | Then |
|---|---|---|---|
| Origin | The portable ChaCha20-Poly1305 was about a third of its time, much of it in intrinsics that had not been inlined | `ring`'s assembly on native targets; the portable crate stays for WebAssembly, and a test holds the two equal | 0.85 cores at 89.7% of the cap became 0.61 at 93.9%, on a busy machine and with a hungrier load |
| Packed viewers | After that, flat: kernel 34%, Curve25519 about 17% (in a 14 s run, so mostly joining), the cipher 11%, coding 6% | Nothing more | 156 a core became about 186 on that machine |
| Tracker | Kernel 58%, drawing suppliers 15% (two cache misses for each of 42 lots), a set of a million addresses 11% | Fetch all the lots before judging any; keep 8-byte hashes of addresses | Drawing 5%, the set 8%, the kernel 69%; 294 MB became 257 |

## What did not help

- **`sendmmsg`.** We expected much of it. Sixteen datagrams a call saved 0.1 µs of 1.2 each: the cost is in
  carrying a datagram, not in entering the kernel. Segmentation offload is already used, but a wave goes round
  the children, so few neighbours in a batch share an address.
- **Huge pages for packed viewers.** 28 and 29 CPU seconds against 29 and 29, for 45% more memory.

## What is left

The tracker is bound by datagrams. A join is three answers and an introduction to each supplier behind a NAT,
which is about 14 datagrams when three quarters are; and a million viewers advertise 40,000 times a second
besides. Going further means fewer introductions or rarer adverts, which changes how viewers join, so we did
not do it for a benchmark. Trackers share nothing, and a second one halves the joins.

The origin sends from one thread, so it cannot use the second core that it is allowed. On the slower of our two
processors that thread was full at 90–92% of the cap.
