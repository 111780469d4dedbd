# 1480. Runs for many matches, televisions and rewind

`swarmcast serve`, HLS with tickets, rewind and the bill had been tried only by their authors. Seven runs of `make promises` now record them from outside.

| Run | Faults | What is judged |
|---|---|---|
| `api_faults` | Six kills; an old, an empty, a rolled-back and a hanging disk; a partition | Every confirmed change, against every later list from a server that should have it |
| `three_matches` | A silent encoder, and a kill in a rush | Each match's viewers, the cap, the budget and the recordings |
| `televisions` | A takeover with the budget full | Each segment against the input, and what can be had with no ticket |
| `rewinders` | The origin is lost with its disk | Each old object against the input and the signed log, and the whole replay |
| `bill` | Two restarts | `swarmcast report` against nginx's log |
| `tracker_keys` | A dead tracker and a withdrawn key | The list of trackers, and one ticket at ten addresses |
| `time_from_peers` | A takeover and a restart | Viewers who can reach no server |

## Choices

**A match is judged by its pictures.** `serve` takes no pipe, and we guessed wrongly that it would carry SRT byte for byte. It makes MP4, and a viewer writes only whole pictures of that. A second judge for MP4 would have repeated every check. So a match's record counts only its pictures' bytes, and the usual judge reads that. Its sound is checked only in the recording.

**The rig seals its own tickets,** from the specification. A browser would have hidden which bytes the server sent. So no run sees what the page does with them.

**The API needs no search for an order of requests.** A stream's title counts up, its stage only moves on, and a name is not used again. Each confirmed change is then a floor for all later answers.

## What the trials found

- **Apps forwarded nothing on `serve`.** Earlier viewers decoded 48% to 91%, in two trials. The probes of an uplink were too long to be given a stream's tag, so the shared port dropped them. `make saturday` had not shown it: all of its uploaders have `--max-upload`, and it does not measure offload.
- **A server that had just started answered 404** for a match that it had confirmed, for about 10 ms.

We suspected that wider objects would stretch a key's life (P53). At 2.6 Mbit/s one grant fetched video for 3.7 minutes, in one trial. A quiet passage under a high declared rate was not tried.
