# The npm package

The player was one custom element, built from source, whose session reached into its own controls. A site with a player of
its own could not use it, a server could not import it, and a browser that lacked SIMD or WebRTC got an error.

## The shape

`Swarmcast` has hls.js's verbs (`attachMedia`, `loadSource`, `on`, `destroy`), since every site that plays live video knows them.
The element uses nothing but that public class, which is how we know that it is enough. That added two events that we would not have
thought of: `stalechange`, to hide an old frame, and `reset`, to keep the last one up while a new decoder starts.

We did not copy `currentLevel` as an index. A rendition can stop and return, and an index would then pin the wrong one.

The element never let its video pause. A site's controls must. A paused player goes on forwarding, feeds the element until
its picture is 7.5 s old, and then drops video, so the buffer is bounded. It starts again at the next keyframe. The dashboard
counts a pause as waiting for a tap, so that half time raises no alert.

## How the core reaches a site

| Way | Gzipped | |
|---|---|---|
| `new URL("swarmcast.wasm", import.meta.url)` | 276 kB | Bundlers differ: esbuild does not copy the file, and Vite's development server moves the script away from it. Not tried for that reason. |
| Base64 in a module that is imported on demand | 372 kB | Any bundler, no settings |
| The same, gzipped first, and `DecompressionStream` | **280 kB** | Chosen |

The portable core is plain base64 (381 kB), since the browsers that need it lack `DecompressionStream` too. A script tag still
fetches a `.wasm` file. mpegts.js is bundled, so the package has no dependencies, and is imported on demand, so a server never runs it.

## Browsers that lack something

- **No SIMD.** A second build of the same crate. One copy of the glue serves both, and the build fails if theirs ever differ.
  The test runs V8 without SSE4.1, which really takes SIMD away, and has that tab feed another.
- **No WebRTC.** The core is told at once that no path works, so it asks for an HTTP lease as a viewer with no UDP does. One run from a
  40 Mbit/s origin had a picture in 3.1 s. An origin with no room leaves it in `no-webrtc`, asking.
- **Only ManagedMediaSource.** Safari opens one only if AirPlay is off, which the element's markup saw to and a site's would not. We have no
  Safari: the test is Chromium with a stand-in that keeps that rule.

That last test found a fault. mpegts.js threw an exception while the core was calling the page, the stack unwound through WebAssembly
without releasing the core's borrow, and every later call failed. Now that a site's own handlers run on that path, the page gets
video and states in a microtask, after the core has returned. It costs no copy that was not being made already.
