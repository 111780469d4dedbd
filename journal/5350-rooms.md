# 5350. Crates that show the design, and a shorter manual

`cli` had become a second server, with the exporter, the bill and `serve` in it. HLS was two thirds of the gateway. The documents had 70,500 words outside the specification and the list of bugs.

## The crates

```text
terminal ◀─ store ◀─ http ◀─ hls ◀─ server ◀─ control ◀─ cli
```

The plan named three new crates: `store`, `hls` and `control`. The imports asked for five.

| What stood in the way | Options | Chosen |
|---|---|---|
| `export` and the servers need typed values, output files and the status line, and so does the viewer, which must build on Windows | Copy them; leave the commands' words in `cli` behind callbacks; a crate below all | A crate, `terminal`. `export` says most of what it has to say in the middle of its work, so callbacks would have been a rewrite, not a move. |
| `serve` runs what `origin` does | Move only `serve` and the bill; move every server's command | All of them. `serve` had 19 imports from `origin`. So `control` holds clap's structs for its commands, and `cli` lost nearly all its `cfg(unix)`. |
| HLS and the gateway share refusals, a pool of threads and a certificate | Export those from `hls`; a crate of 200 lines | The crate, `http`. Otherwise the gateway would ask HLS how to write a 404. |
| HLS reads old video, which reads the log | `rewind` in `server`, `hls` or `store` | `store`, the only place below both of its users |
| A running server parses its command line again, and only `cli` knows all commands | A second parser; a function that `cli` passes down | The function |

Inside each crate, the old `crate::log` and the like still resolve, through one `use` at its root. So the moves changed few lines, and git follows them.

`scripts/layers.py` found circles of imports in nine crates that it had not checked. The worst is `media`, where 51 files form one. It names those that are left, and refuses any other.

The viewer's HLS segmenter in `node` stays apart from `hls`, which needs the log. The copiers of the catalogue, the withdrawals and the bills are still three.

## The manual

The plan was 30,000 words, with every reason, limit, format and step kept. Those two conflict. A quarter of the old text was history or said twice, and could go. Most of the rest was true, but of cases that few will meet.

| Option | Why not, or why |
|---|---|
| Cut to 30,000 in all | It drops rules that are known only from those pages, such as when `export` keeps both copies. |
| Move those rules into the specification | That binds other implementations, and they are only ours. |
| **A manual to read, and a reference to look up** | Chosen. The manual has about 28,000 words. `docs/reference` has 15,000 more, and the pages of the lab's tools 11,000. **So in all there are about 54,000,** which misses the plan. |

Those counts leave out links' addresses and tables' bars. The index of mechanisms went: each file explains itself, and the journal's index has their entries. [Older results](5351-results-up-to-0.6.md) are kept here.

The guide had been followed once, by hand. It now goes on to HLS and a tracker, and a case runs its commands as written, on four machines made of namespaces.
