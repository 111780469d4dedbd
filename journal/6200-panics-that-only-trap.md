# 6200. Panics that only trap

**The problem.** The page was 399,878 of its 400,000 bytes, so no change to the viewer would fit.

A panic in a page composes its message, has nowhere to print it, and traps. The composing is spread over thousands of calls, which each pass a length, an index or a message.

| Option | The page, bytes gzipped |
|---|---|
| As it was | 399,878 |
| **Overwrite the 26 functions that panic with a trap, and let `wasm-opt` drop their arguments** | **395,717** |
| Rust's own `panic=immediate-abort` | Not tried. It needs Rust's library built from source, which a plain toolchain lacks. |
| `wasm-opt --traps-never-happen` | No. It would remove the checks of bounds too. |

Every check is still made, and a failed one still traps. `web/mute-panics.js` knows the functions by name, and touches only those that end in a trap already. If a later Rust renames them, the page grows and nothing else changes.
