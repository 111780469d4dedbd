# 4100. An HLS segment is known by its bytes

**The problem.** The saver decided what was new from numbers, names and dates, and saved only that, in order. Each wrong guess lost video, often in silence. Seventeen entries since [3640](3640-an-hls-input-is-saved.md) tuned those guesses, and these faults were left.

| Fault | Pictures of 900, in 0.6 | Now |
|---|---|---|
| [Another packager, one number behind or in step](3815-another-packagers-ladder.md) | 50 lost, or 50 twice | None lost, and the copies are in a file apart |
| [A part that is never served](3816-a-part-that-is-never-served.md) | 38 lost | None |
| [A packager passes its old numbers unseen](3950-a-packager-that-passes-its-old-numbers.md) | 300 lost in silence | Only what had left the playlist, which is named |
| A segment first comes empty, halved or as HTML, with status 200 | 25 or 50 lost, mostly in silence | None |
| The packager drops 6 s and numbers on | Not named | Named |
| [`--rendition` of a half-sent segment](3811-a-half-logged-segment.md) | 150 lost | None: it reads the saved input |

**The design.** The origin decides nothing that it cannot take back, and `export` decides with hindsight.

- A number names a segment only within a *listing*, in which the playlist was followed with no break. After a break, all that is listed is fetched, in any order.
- `export` and `verify` first index the whole input: hashes, timestamps and labels. Listings that share bytes under a number, and differ under none, are one playlist. What is left is lined up by timestamps.
- Release 0.6's labels are sorted into listings by their order, and then read by the same code.

| Option | Outcome |
|---|---|
| Save each digest once | Not built. An advertisement or a slate that comes again has the same digest and timestamps. Only its neighbours in the playlist tell it from a copy. |
| Put all other bytes for the same timestamps in another file | Not built. A packager that starts again counts its timestamps from zero too, and the start of its video would go there. A playlist that is all newer than the recording follows it. |
| Fetch the whole window after every break | With a window of three minutes, one failed request would cost 90 segments of each rendition. The last saved one is now fetched first, and equal bytes spare the rest: 31 downloads for 30 segments, with an outage of 5 s. |
| Save each low-latency segment beside its parts | Twice the disk. If it is just its parts, only its hash is saved. |
| Order the segments in one pass, with a buffer | That is what 0.6 did. It needed the origin to save a backlog in turn, and all that came meanwhile twice. |

**Wrong guesses.** A model on virtual time drew four faults for each of 3,000 broadcasts with an advertisement. These are the broadcasts with any wrong order, repeat, false gap or unnamed loss.

| Version | Wrong |
|---|---|
| Listings joined only by equal bytes | 18 |
| Also where timestamps go on under the next number. A segment that is cut short before a splice is a gap, and a part has one copy. | 9 |
| Near numbers, and not dates, order what timestamps cannot | 4 |

In all four, a cache played old copies of the playlist forward, which looks like a packager that plays its film again. Both showings are kept, and the jump is named. The test keeps the first 300, so those are no fresh sample.
Before that, a failed request doubled the wait meant for a short answer, which left segments cut short for minutes. And the last saved segment was taken for proof even when it was seen to be added again, which lost it from the second showing.

**The cost.** A start downloads the window, up to three minutes, and saves it again. Low latency is downloaded twice. `export` reads an HLS input once more for each of its passes.
The code was meant to shrink, and grew by about 300 lines. The saving side lost half of its lines, but reading timestamps, naming jumps and the file of other bytes are new.

**Old folders.** We ran 22 of the cases with the origin of 0.6 and this `export`. Only the four in which that origin had never saved the video failed.

**The limits.** A packager that starts again unseen, with the very same numbers and bytes, is taken to have paused. Segments that are encrypted whole have no timestamps, so only their numbers show a gap. `--rendition` still reads the log of a folder that has an encoder's input too, or whose saved input is damaged.

**Tests.** `saver_tests.rs`, `hls_input_is_known_by_its_bytes.py`, `hls_input_with_bad_answers.py`, and the earlier cases of HLS inputs.
