# 4853. Functions in order of likeness

**The problem.** The page passed its 400 kB, of which the core's module is 333 kB gzipped.

| Change to that module | Bytes gzipped |
|---|---|
| None | 332,514 |
| `wasm-opt -Oz` | 332,543 |
| `--merge-similar-functions`, `--gufa` or `--traps-never-happen` | 331,913 to 332,149 |
| `--low-memory-unused --zero-filled-memory` | 331,417 |
| `--reorder-functions`, by how often each is called | 342,267 |
| **Each function beside the likest that is left** | **325,931** |

The worst row gave the idea: gzip looks back only 32 kB, so the order matters. Sorting by size or by the first bytes gained nothing.
`web/order-functions.js` makes the order, in a second or so, and changes no instruction. We left out the flags that assume things of memory or traps, for 1 kB.
