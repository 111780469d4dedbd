# 4150. An export never splices two encoders

**Problem.** A join of two encoders' folders guessed the lag between them: by picture sizes, then by decoding, then by the clocks. Journals 1878, 3103, 3660, 3830, 3941 and 3951 each tuned that guess. Four known issues were left, and one join in three of `one_folder_of_a_pair.py` lacked a picture that one folder alone had.

**Rule.** A group is dropped only if the other folder has the same pictures at the same place. Each picture's slices are hashed to check that. All else is written.

| Option | Judgement |
|---|---|
| Tune the guess again | Not built. Two copies of a silent slate hold nothing that shows their lag. |
| Splice by the clocks, with an overlap | That was the fallback in 0.6. It repeated 74 to 810 pictures within a file. |
| Begin a file at every stretch with no keyframe in common | Not built. One encoder's recording would split whenever an origin came back just after the other died. |
| Put a stretch in the first file only if its order is sure, and else in another | **Chosen.** |

The order is sure in five ways: within one folder; between logged runs, by the storyline; from what follows one shared keyframe to what leads to the next; by timestamps that agree with the clocks; or by over 10 s on clocks that shared keyframes have set. A folder's loose stretches are placed all together or not at all. Otherwise a second encoder's later half could pass for the first's sequel, since both may have begun their timestamps at once.

A logged group now has a hash and a timestamp, so the exact join takes it like any other. That replaced the matching of runs by dates.

## What it gains

| Case | 0.6.0 | Now |
|---|---|---|
| A silent slate, with a lag of 3 s | 75 pictures too many or too few | Each folder's own export |
| Unlike encoders, and a clock 50 s wrong | Out of order in 3 of 3 | In order |
| Two slow links | 74 pictures twice | None twice in a file |
| A logged run around a gap in the saved input | Kept whole, so repeated | Only the gap is taken |

The figures of 0.6.0 are those of its known issues and their tests.

## What it costs

Two encoders give two files that overlap, even where the old guess was right. A pipe gets only the first. One encoder by RTMP gets a second file too if the folders share no keyframe, or only those of a loop or a silent slate, because its timestamps begin again with each connection.

## Wrong guesses

- Equal pictures were taken for an equal group. Two origins can have one picture and two commentaries, so a track of sound that the other folder lacks now parts them.
- The old join chose the right copy after a mended group only by luck, since it weighed parameter sets as picture. Without those it kept the mended copy, which had them twice, and an MP4 split there. `graft` no longer adds a second set.
