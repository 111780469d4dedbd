# 1152. Rows for only a sample

## The problem

A browser that had stopped announcing kept a row, of 650 bytes in all, and was entered again whenever its member of the panel announced. At 1,048,576 rows the table was full of those who cannot be named, and 95% of later newcomers got no parents.

## Options

| Option | Verdict |
|---|---|
| A larger table | 1.3 GB and most of a core at two million |
| Sums for each member of the panel, and no rows | Admission believes only so much of each prefix, and a sum has forgotten its prefixes |
| A sample of viewers, with weights | A carrier's NAT would look like a small prefix, and be believed |
| **A sample of whole prefixes, by a keyed hash** | Each kept prefix counts as 2, 4, 8 or more prefixes like it, so no rule of admission changes |

Up to 32,768 silent browsers nothing changes at all. Beyond that the weight doubles as the audience does. Each member thins its own followers when it next announces, so the count never jumps.
Apps that have no room are sampled likewise, from 524,288.

Drawing a member for each new follower walked the panel of 1,000 twice. It is now a search in a sorted list.

## Result

`cargo test -p swarmcast-proto two_millionth -- --ignored` drives the real tracker without sockets, at 25,000 joins a second. All 2,000,000 are admitted, every one after the first 100,000 is named at least twelve parents, under 40,000 rows remain, and the count is within 5%.

## Costs

- A prefix in the sample has up to 64 votes at two million, and the others' silent viewers none. Nobody can tell which theirs is.
- An audience behind a few very large NATs is counted roughly. We did not measure that.
