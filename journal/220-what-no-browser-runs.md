# 220. Code that no browser runs

## The problem

The page grew to 405 kB, gzipped, and its limit is 400. The core was 306 kB of that.

## The options

| Option | Saves | Against |
|---|---|---|
| `wasm-opt`, at four levels | 2 to 3 kB | A tool of 100 MB, and up to 20 s more for each build |
| Optimise the wire crate for size, or the protocol crate | Nothing: they grew by 0.4 and 2.5 kB | |
| Optimise all but the codec for size | 12 kB | Every packet would take that path. Its speed was not measured. |
| **Find what is linked and never run** | 21 kB | It must be watched for |

Adding up the module's functions by name showed what to remove.

- **Four more copies of the sort**, one of them hidden in collecting a `BTreeMap`. They now go through `sorting.rs`.
- **The bit writer, inlined** for every field of every message. It is still inlined in native code.
- **BLAKE2b**, which the Noise library chooses at run time and our handshake never names. These three came to 12 kB.
- **The formatting of floats**, 9 kB, for two panic messages: those of `f64::clamp` with variable bounds, and of `random_bool`. Removing the first alone left it all in.

The page was then 384 kB.
