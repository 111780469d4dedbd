# The codec: sums in registers, elimination in tiles

## The problem

One codec has two jobs. A real generation is 32 blocks of 1,152 to 1,175 bytes, where the payload is
nearly all the work. The simulator shrinks blocks to 8 bytes and keeps millions of decoders, so there
the cost is the coefficients and the cache misses. A viewer must also recode from a decoder that is
partly full, and trace a bad packet to its sender. The decoders of `rlnc` and `rlnc-simdx` offer neither.

## What we chose

- **Rows stay as they came.** Arrival eliminates coefficients only. `decode` inverts the matrix once,
  and then each block is the same weighted sum as an encoded or recoded packet.
- **Sums stay in registers**, up to six vectors wide, until every row is in. The output is written once.
- **The echelon form is ten 8 × 8 tiles**, each a cache line and one AVX-512 register. An insertion
  typically reads 4 to 6 of them; whole 32-byte rows would be 8 lines on average and 16 at worst. This was
  chosen by counting: we did not build the version with whole rows. At 32 × 8 a decoder is one allocation
  of 1,920 bytes.
- **Algorithms are safe code, written once** over two small traits and compiled for each instruction
  set, so that a call dispatches once. `unsafe` is confined to the wrappers in `kernel/`.

## Beside the other crates

`cargo bench -p swarmcast-codec`. All figures are ns a packet on one core. Encoding and recoding include
drawing weights (ChaCha8 for us and `rlnc`; `rlnc-simdx` has its own xorshift). Decoding is absorbing 32
packets and solving, divided by 32. `rlnc-simdx` takes packets by value, so its decoding includes a clone,
as ours includes a copy. Contenders take turns for five rounds.

Both tables are from before the AVX2 tiles described below, which do not change the payload sums.

A Xeon with GFNI and AVX-512, lightly loaded; one run, median and range of its rounds:

| 32 × 1,152 | swarmcast | rlnc-simdx 1.3.1 | rlnc 0.8.7 |
|---|---|---|---|
| encode | **336** (336–338) | 900 (896–903) | 3,437 (3,429–3,438) |
| recode | **282** (281–304) | 1,081 (1,069–1,086) | 4,475 (4,459–4,493) |
| decode | **319** (319–320) | 1,150 (1,147–1,169) | 4,584 (4,568–4,593) |

An otherwise idle EPYC virtual machine, whose times match the AVX2 kernel's; the medians of six runs:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| **encode, swarmcast** | 821 | 879 | 1,129 | 903 | 819 | 837 |
| encode, rlnc-simdx | 1,270 | 1,380 | 1,813 | 1,314 | 1,332 | 1,313 |
| encode, rlnc | 1,108 | 1,171 | 1,426 | 1,143 | 1,078 | 1,064 |
| **recode, swarmcast** | 837 | 852 | 1,027 | 919 | 845 | 874 |
| recode, rlnc-simdx | 1,746 | 1,552 | 2,062 | 1,835 | 1,657 | 1,621 |
| recode, rlnc | 2,476 | 2,529 | 3,377 | 3,838 | 2,518 | 2,463 |
| **decode, swarmcast** | 1,322 | 1,297 | 1,566 | 1,478 | 1,306 | 1,296 |
| decode, rlnc-simdx | 1,672 | 1,788 | 2,187 | 1,980 | 1,660 | 1,657 |
| decode, rlnc | 2,231 | 2,291 | 2,566 | 2,396 | 2,285 | 2,255 |
| encode 32 × 1,175 | 893 | 914 | 938 | 915 | 903 | 909 |
| recode 32 × 1,175 | 918 | 916 | 1,031 | 934 | 918 | 912 |
| decode 32 × 1,175 | 1,395 | 1,391 | 1,508 | 1,663 | 1,394 | 1,388 |
| digest 32 × 1,175, a block | 1,947 | 1,949 | 2,018 | 2,172 | 1,971 | 1,959 |
| encode 32 × 8 | 68 | 70 | 74 | 80 | 69 | 68 |
| recode 32 × 8 | 106 | 112 | 120 | 128 | 107 | 104 |
| decode 32 × 8 | 396 | 409 | 435 | 412 | 393 | 391 |
| absorb 32 × 8, 64 decoders | 193 | 218 | 217 | 216 | 193 | 195 |
| recode 32 × 8, 64 decoders | 95 | 101 | 111 | 102 | 95 | 96 |
| absorb 32 × 8, 2¹⁹ decoders | 656 | 730 | 797 | 752 | 694 | 650 |
| recode 32 × 8, 2¹⁹ decoders | 677 | 701 | 801 | 785 | 688 | 626 |

We lead the faster rival by 2.7 to 3.8 times on the Xeon, and by 1.3 to 2.1 times on the EPYC.
On the Xeon, blocks of 1,175 bytes straddle cache lines and cost 361, 372 and 421 ns.

## A wrong guess: that tiles need care only with GFNI

At first the other kernels left tiles to shift-and-add in plain Rust. The EPYC showed that a simulation
can well land on such a processor, and pay 400 ns a packet to decode. AVX2 now scales a tile's rows by
table. Each kernel forced in turn on the Xeon, medians, before → after. The machine was busy for the second
run (load 21), and only the AVX2 column changed by design. We have not measured the EPYC again.

| | GFNI, AVX-512 | GFNI, AVX2 | AVX2 | SSSE3 | plain Rust |
|---|---|---|---|---|---|
| encode 32 × 1,152 | 340 → 337 | 410 → 411 | 1,125 → 981 | 1,988 → 1,852 | 14,429 → 14,619 |
| recode 32 × 1,152 | 360 → 277 | 429 → 431 | 1,067 → 1,028 | 1,947 → 2,015 | 16,829 → 17,528 |
| decode 32 × 1,152 | 320 → 339 | 409 → 424 | **1,633 → 1,171** | 4,173 → 3,541 | 14,341 → 15,608 |
| encode 32 × 8 | 22 → 23 | 22 → 22 | **81 → 36** | 184 → 179 | 193 → 180 |
| recode 32 × 8 | 36 → 42 | 43 → 40 | **113 → 77** | 243 → 236 | 1,400 → 1,330 |
| decode 32 × 8 | 39 → 43 | 41 → 40 | **463 → 150** | 1,136 → 1,105 | 1,146 → 1,094 |
| absorb, 64 decoders | 30 → 31 | 33 → 33 | **242 → 84** | 535 → 519 | 527 → 521 |
| recode, 64 decoders | 51 → 51 | 57 → 57 | 149 → 108 | 180 → 172 | 727 → 731 |

SSSE3 and NEON still use plain tiles. A viewer codes some hundreds of packets a second, so even the
last column is about 1% of a core. That column relies on the compiler's vectorising. In a browser it took a tenth of a
core, so WebAssembly has [a kernel of its own](44-first-picture.md), which only the browser tests exercise. NEON passes the tests under `qemu-aarch64`,
and is not timed either.

## Cold decoders: memory sets the price

With 2¹⁹ decoders (1 GB) visited at random, on the Xeon with GFNI. Each figure is one run's median.

| 32 × 8 | absorb | recode |
|---|---|---|
| In cache (64 decoders) | 30 | 49 |
| Cold | 286, 265, 351 | 413, 398, 431 |
| Cold, huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 205 | 315 |
| `recode` prefetches all its lines on entry (`absorb` unchanged) | 418 | 441 |
| The same with huge pages | 214 | 345 |
| The caller prefetches eight decoders, then uses them | 154 | 284 |

Reading a single byte of a cold decoder, each read waiting for the last, took 513 ns. So a cold call costs
about one trip to memory, and faster arithmetic cannot shorten it. We expected prefetching on entry to
help; it gained nothing and cost 3 to 5 ns in cache, so it is gone. Prefetching by the caller does help,
but needs to know the decoder well before the packet is handled, so it is not in the interface. What is
left belongs to the simulator: huge pages, and handling a node's packets together.

## Checks

Each kernel that the processor has is compared with one-element-at-a-time arithmetic: all 65,536
products, sums of any length, and elimination of dense and sparse vectors. Four faults planted by hand (a
shift, a tile bound, the row swap, the error limit of `cleanse`) each failed a test.
