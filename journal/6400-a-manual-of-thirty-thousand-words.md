# 6400. A manual of 30,000 words

[Entry 5350](5350-rooms.md) kept every rule by adding `docs/reference`, and so missed its plan of 30,000 words. A buyer could not tell which pages mattered, and many rules stood three times: in the manual, in the reference and in the code.

The counts are of the README, `CONTRIBUTING.md` and `docs/`, without the specification and the generated list of known issues. They leave out links' addresses and tables' bars. The old text is at `79e77a00`.

| Part | Before | After |
|---|---|---|
| README, contents, concepts and the guide | 3,783 | 3,585 |
| The other pages for broadcasters, with the reference for caches, export, input and monitoring | 22,142 | 11,435 |
| Watching, embedding and privacy | 3,390 | 3,009 |
| Promises and limits | 3,243 | 1,393 |
| Security | 6,484 | 1,685 |
| Results | 1,797 | 1,824 |
| Architecture and contributing | 3,809 | 3,836 |
| Browsers, and the tools for testing | 11,678 | 4,098 |
| **All** | **56,326** | **30,865** |

Release 0.6 has 66,188 by this count. The specification gained 211 words, which say what a cache must do.

## Options

| Option | Why not, or why |
|---|---|
| Move the reference to a folder that is not counted | The reader has as much to search, and every copy still goes out of date. |
| Drop the pages of the lab's tools | They have the definitions of `served` and `joined`, without which no result can be judged. |
| Generate a reference of warnings, metrics and options | The program already prints each: a warning's text, `HELP` lines, `--help` and `swarmcast config`. A generated page would be one more copy. |
| **One page for each topic, with what a user decides or relies on** | Chosen. A rule stays if a numbered promise rests on it, or if a reader must act on it. |

Entry 5350 guessed that this would lose rules that were known only from the reference. It does lose some, which are listed below. No promise rests on them.

## Where each page went

| Page | Kept in the manual | Left to |
|---|---|---|
| `reference/defences` | The rules, the bounds, a stolen tracker's powers, and all that is not defended, in `security.md` | The tests and their journal entries, for single defences. The specification, for cards and POSTs. The known issues, for open attacks. |
| `reference/monitoring` | Every warning's code, the paths, the log's fields and the JSON of `check` | Each warning's and check's own text; `alerts.yml`; `/metrics` |
| `reference/edge` | How to match nginx's limits on a CDN, and which figures are estimates | `spec/edge.md`, for caches and leases; the comments in nginx's template |
| `reference/export` | What is joined, what is kept twice, and the exit status | What `export` prints; `spec/data-folder.md`; the comments in `crates/store/src/recording` |
| `reference/input` | What SRT needs, lag, files, containers and unusual feeds | The origin's refusals and warnings |
| `reference/limits` | What no program can tell, and the limits that a viewer or an operator notices, in `limits.md` | The known issues, and the reasons in `params/` |
| `contributor/*` | Every key of a scenario, the main figures, what each tool leaves out, and the steps to run it | `--help`, the Makefile's comments, and the types of the reports |

## Dropped for good

- The index from each threat to its test.
- Timings of rare paths that no promise names, such as how long a crashed viewer's place is kept, how a restart lengthens `--end-after`, and how much a ladder keeps in memory.
- The exact rules by which two folders with a slate, a loop or a wrong clock are lined up. The rule that doubt keeps both copies stays.
- Tables of the viewers' states, of the checks, and of the storm's and the rig's lesser keys. The lesser assumptions of the simulator.
- Second examples: sizing for 100,000 viewers, relays in place of an edge for two million, and a loop of `ssh` for many machines.

## The model of a data channel

This measurement stood only in `contributor/browsers.md`. `web/bench/channel.js` offered 1,136-byte datagrams every 150 ms, at 5% loss. One constant of the model was fitted.

| Round trip | 3 at a time, kbit/s: Chromium / model | 6 at a time | 40 at a time |
|---|---|---|---|
| 30 ms | 172 / 173 | 343 / 345 | 1,223 / 1,260 |
| 100 ms | 167 / 173 | 332 / 345 | 413 / 405 |
| 200 ms | 140 / 163 | 209 / 190 | 219 / 183 |
