# A stranger's first hour

Somebody who had written none of the code traced a packet and a join, looked for loss detection, and added a field to a message.

| What slowed them | The mend |
|---|---|
| `viewer/mod.rs` called itself "the viewer" but held a private `Subscription`. The `Viewer`, where a packet comes in, was in `viewer/adaptive/`, and the architecture's trace left that hop out | `Viewer` is in `viewer/mod.rs`, which begins with a map. `subscription/` and `renditions/` are folders |
| The architecture's glossary was of words that the code no longer had, and its picture had no edge, renditions or standby | Rewritten, with each trace as a table |
| A new field with tag 1 compiled, although the struct around it used tag 1 too. Only a property test failed, and it did not say why. A tagged field in a list's item would never have been sent | Both are errors at compile time (`wire/format/tags.rs`) |

Loss detection was where the architecture said, and the join's state machine was one file. The field took one line, three places that build the struct,
one pattern in the lab, and `make spec`.

A reading of the whole core then found old words that a search for the worst ones had missed: *news*, *notice*, *tuning* for choosing a keyframe,
*place* for four different things, and comments that still said *dial*, *hello* and *wary*. They are gone, and the reports of `club` and `rig-tabs` did not change.

It also found that the stated minimum Rust, 1.89, no longer built the program, because of one comparison. `make minimum-rust` passes again.
**`make advisories` could not be run:** the machine that we worked on could reach neither RustSec's database nor npm's.
