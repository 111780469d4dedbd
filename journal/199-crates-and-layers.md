# 199. Three crates, and a check for the rest

A review found that `sender` imported `tracker`, and that `wire` and `role` imported things above them. To see how far that went, we wrote
`scripts/layers.py`, which follows each import to the file that defines the name. It found eight circles of files. The largest had 26:
the wire format needed a constant from `role.rs`, which needed the diagnostics, which needed the viewer's `JoinState`, which needed the wire format.
Nobody had decided on any of this. Each import was the shortest way to one name.

Nearly every circle was one shared item that lived in one of its users. Moving it to a file below both was the whole fix.

## Where to cut

| Option | Outcome |
|---|---|
| One crate, and the script | Rejected. A script can be skipped, and it reads Rust by regular expressions. |
| **`wire`, `transport` and `proto`, and the script inside each** | Chosen |
| Also `congestion` | Not built. Its tunables would have had to leave `params/`, and one place for tunables matters more. |
| Also `role` apart from `connection`, and `auth` | Not built. Each would be a few hundred lines whose insides must become public, to hold a line that the script holds already. |

`swarmcast-proto` re-exports the lower two, so no program changed. The script refuses an import from the same layer or a higher one, a
module that is in no layer, and any circle. It takes 0.4 s. Given layers, it at once found four more faults that were not circles, such as the tracker's
import of `Rendition` from the viewer.

## The cost

| | Before the split | After |
|---|---|---|
| WebAssembly, gzipped | 276,278 bytes | 276,699, with three other small changes |
| Instructions to simulate 12 browsers | 4.536 billion | 4.564 |
| Instructions to simulate 99 native viewers | 29.12 billion | 29.76 |

Instructions were counted by Cachegrind, because times on a shared machine varied by a quarter. They are for the development profile, which has no
link-time optimisation; the release profile was not measured. Five `#[inline]`s then took back 0.3% and 1.0%. Reports were identical on fixed seeds.

Some things had to become public that we would rather hide: `Generation::sign` and `check`, the `Field` trait, and a prefix's bytes.

## What it did not buy

Few lines. Untangling and splitting added 67, nearly all imports. [The stand-ins](198-stand-ins.md) removed 65, and declaring numbered enums with
one macro removed 49. We expected dead code in the lower layers, and a search for public items with no user found none to delete.

`JoinState` and `Refusal` are in `transport`, though only the viewer decides them, because `Net::log` takes one enum of every role's events.
An event type for each role would put them back, at the price of a type parameter on `Net`.
