# 7409. Room in the page

The fixes of journals 7400 to 7408 left the page 0.4 kB under its limit of 400 kB. These are the core's bytes, gzipped, from 326,594.

| Tried | Bytes |
|---|---|
| `wasm-opt --converge`, `--gufa`, `--low-memory-unused` or `--traps-never-happen` | 325,800 to 326,394 |
| The 96 functions that are called most first, for shorter indices | 326,853 |
| **Ordering each function by its likeness to the last few, and not only the last** | 324,585 |

The order changes no code. Shares from 0.8 to 0.97 gave 324,585 to 325,593, with no clear best.
