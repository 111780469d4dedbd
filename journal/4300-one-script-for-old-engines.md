# 4300. One script for old engines and new

**The problem.** A television keeps the Chromium that it was sold with. Nothing before Chromium 100 played. 87 was called supported, threw on `reportError` and `.at()`, and got no fallback. 69 and 77 could not parse the script.
Even the portable core used reference types, which came in 96. The download was 398 kB of its 400.

## The script

Sizes are of `swarmcast.js`, gzipped. It was 53.4 kB.

| Option | Size | Judgement |
|---|---|---|
| A second bundle, which the first loads | Not built | The first must still parse everywhere. `Swarmcast` would come late on old engines, and the current browsers' tests would not run that code. |
| esbuild's lowering, with all of core-js | 644 kB in all | It proved that Chromium 87 can play. |
| esbuild's lowering, with our own polyfills | 64.9 kB | Each private member becomes a `WeakMap` with a name of its own, and those compress badly. |
| **The same, with private members as plain properties** | 58.7 kB | Chosen. Their names begin again in each file. The npm modules keep real private members. |

Those figures include the styles being minified, and that change's other fixes. The syntax is Chromium 63's, so that a set of 2019 gets as far as the fallback.

## The core

Sizes are of `swarmcast.wasm`, gzipped. It was 340.0 kB.

| Step | Size | Saves |
|---|---|---|
| No reference types or multiple results | 338.6 kB | 1.4 kB, of which the glue takes some back |
| No source locations in panics, which a page never prints | 333.1 kB | 5.5 kB |
| `wasm-opt -O2`, with no inlining | 328.5 kB | 4.6 kB |

With inlining, `-Os` and `-Oz` left 1.6 to 1.7 kB more. Reordering the functions cost 8 to 11 kB. [Journal 220](220-what-no-browser-runs.md) turned `wasm-opt` down for its size, but it is now needed anyway:
Rust's own library comes compiled with bulk memory and sign extension, which 69 lacks. Building that library from source would need a second toolchain on most machines.
The lowered `memory.copy` is a loop over bytes. Browsers with no SIMD run it, and the opening does in all. Its cost was not measured. The page is now 393 kB.

## What only the real engines showed

- Chromium 69 cannot post a compiled module to a worker, so there it gets the bytes.
- 69 played, but only over HTTP. Its offers were of the older kind, whose section has another name, until it was asked for `unified-plan`.
- One unknown selector, such as `:is()`, drops a whole rule. On 87 that rule was the one that hides an old picture.
- The loader saved nothing on 87 while the CDN refused `OPTIONS`.

**Wrong guesses.** `strip = true` does not drop the list of features from which wasm-bindgen decides on reference types, so `wasm-opt` does that first.

## The fallback

A list of features can never be whole. So `isSupported()` checks what is known to be needed, and every other failure leads to the fallback by its effect: a session that throws, a worker that fails or never answers, a core that crashes, or video that comes and is not shown.
`web/test/breakage.test.js` breaks each.
