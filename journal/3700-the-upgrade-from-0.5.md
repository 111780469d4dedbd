# 3700. The upgrade from 0.5, and the way back

**The problem.** Each step of the upgrade was written with its fix. Nothing had run 0.5.0's HLS or `serve` through them, upgraded trackers on air, or gone back.

`audit/release/upgrade.py` now has televisions and a `serve`, and goes back at the end. All 52 checks held from 0.5.0, and all 35 from 0.4.0, controls included.

| Tried on real processes | What happened | So |
|---|---|---|
| Trackers and origins of both releases, on air | Each origin refuses the other release's trackers. | The manual restarted all trackers first, which leaves the origin with none. It now restarts half before the takeover, and half after. Four apps of 0.5.0 then waited 2.5 s at worst, in two runs. |
| 0.5.0's nginx file before a new origin | Its playlist stands still. | With `--hls`, upgrade between broadcasts. |
| A pair of origins on 0.5.0, this release, 0.5.0 and this release | The export and rewind have all four runs, and `verify` passes. 0.5.0's live HLS lacks the earlier window, which returns with this release. | A folder can go back. |
| The same under `serve` | 0.5.0 looks for a new match's folder by [its id](1740-every-match-has-an-id-of-its-own.md), and makes a second one. This release then keeps to the second. Nothing is deleted, and `export` joins the two. | Rename the folder first. Its recording is then whole in both releases. |
| `report`, after a spell on 0.5.0 | For the origins, 0.5.0 gave 1.28 MB played and this release 1.78. Under `serve` they gave 1.97 and 1.80. | The changelog warns of it. The cause is not traced. |

A symbolic link from the id to the name would spare the renaming. We did not build it, since deletions refuse a folder that is behind a link.

## The check of exports

`74df957d` had changed what the plain `export` of 0.4's folder must equal, from 0.4's own plain export to its rendition 0. That is the check of release 0.5.0 again, so it is as strict.
From 0.5.0, a plain export that failed in both releases would have passed as equal. Each old export must now have 250 pictures.
