# 4251. An earlier release sets the bill aside

**The problem.** Release 0.5 goes on from the sum in `bill.json`, so after going back and forth, some parts counted twice. [Journal 3663](3663-going-back-to-0-5-doubled-a-bill.md) guesses which by their dates, and a replay's part has none.

| Option (only the last was built) | Against it |
|---|---|
| Date every part | It is still a guess, and fails on a restored backup. |
| Write a sum of zero, and keep the parts in a second file | Two syncs a second, and 0.6 would report zero without a word. |
| A file of another name | The manual says to delete `bill.json` to begin again. |
| **Rename the sum** | After going back, the totals begin again until the next upgrade. |

Both 0.5 and 0.6 rename a bill that they cannot read to `bill.damaged`, say so, and count from zero. This release takes in such a file if it is sound, and deletes it once the whole has been saved.
The guess stays only for parts that 0.6 made, since 0.5 may already have gone on from those.

Two other faults of the bill remain, and are said where they arise. `report` leaves out, with a warning, [what one of a pair has voided](3803-a-report-dropped-an-earlier-bill.md). [A starved origin](3807-a-pause-was-billed.md) counts too few viewer-hours, which are now called an estimate.
