# 4700. Two packagers have two clocks and two counts

**Problem.** [The timeline of an HLS input](4100-an-hls-segment-is-known-by-its-bytes.md) compared the timestamps and the numbers of any two playlists. A second packager that stamped the match 10 s ahead had it repeated with no word, and one 10 s behind had 10 s filed as a copy. One with other numbers made a splice look like a gap.

**Design.** A number means something only in its playlist, and a timestamp only on its packager's clock.

- Each saved picture is hashed without its container. A picture that two playlists each have once gives the second's lead, unless that lead puts any other two pictures at one timestamp. Each unbroken stretch has its own, since an advertisement may keep its timestamps. Separate sound takes the lead of its pictures.
- A segment that gives way to a tied one leaves its number with that. So a joint is judged by a playlist that lists both sides.
- A joint has four verdicts, where it had two: a gap, a splice, a segment that is shorter than listed, and a seam between playlists that nothing ties. The last two say that it is not known.

| Option for a playlist with no equal picture | Judgement |
|---|---|
| Go by its timestamps | The fault. |
| Always write it whole, after the first | Not built. A packager that drops its best rendition would repeat its window, of up to three minutes. |
| Go by its timestamps only if they agree with the dates, and name the seam | **Chosen.** Dates are good to a segment and a second, so an error of that much remains. The seam says so, and nothing is dropped. |

| Second packager, 600 pictures | Main file before | Now |
|---|---|---|
| The same encoder, 10 s ahead or behind | Repeated or lacked some, in silence | Each once |
| The same, 1.3 s behind, an hour ahead, or with segments twice as long | Not run | Each once |
| Another encoder, 10 s ahead or behind | Not run | All, 350 of them twice, and the seam is named |

**Wrong guesses.** A gap between two playlists at first needed a leap of their numbers. A segment of which only some parts came leaves one under the very next number, and `holes_in_hls_input_are_misjudged.py` caught that.

**What cannot be told.** A segment before a splice that is shorter than its `EXTINF` may be cut or misdescribed. The bytes are the same, so it "may lack its end".

**Cost.** Each pass of `export` and `verify` over an HLS input hashes its pictures, and holds 16 bytes for each.

**Tests.** `saver_tests.rs`, `packager_with_other_timestamps_disorders_an_export.py`, `advert_in_hls_input_is_called_a_gap.py`.
