# 4152. Which of a reserve is exported

**Problem.** Once every encoder is saved from its first byte, writing all reserves would double each export. The copy of the other origin's log is the same kind of thing: mostly a duplicate, and sometimes the only copy.

| Option | Judgement |
|---|---|
| Only on request | A user with a hole would have to know to ask. |
| Splice it in at equal keyframes | A displaced encoder's reserve goes on from the recording by equal bytes. It would push all that was on air after it into a second file. |
| Always write the first and last 10 s, since its delay is unknown | Every match with a backup gets a needless file, and every export of a live one gets another. |
| Write what lies within 10 s of a hole, in a file of its own | **Chosen.** `--off-air` gives the rest. |

Holes are dated as in [journal 4151](4151-the-length-of-a-gap.md), so an encoder on air that lags at the end leaves one. A hole counts only if both the reserve's own folder and the joined file have it. Dates only choose what is written unasked, and nothing is deleted by them.

Dates missed 12 s of a copied log when one clock was 50 s wrong. So a run that shares any group with the recording now gives all its other groups, and `export` says so whenever copies have anything that it did not match.

Such a file need not hold all of an earlier one, since a live recording's end moves. So it takes the next number in that case, where the export itself would be refused.

**What is left to the user.** A reserve that only has less delay than the encoder on air shows no hole at the end. `export` always says that there are reserves.
