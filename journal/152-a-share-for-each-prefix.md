# More things that must be shared by prefix

## The problem

Journal 81 gave each prefix one vote in admission. Code written since then counted viewers, or served whoever came first.

| What | Attack | Before | After |
|---|---|---|---|
| The cap, among renditions | One address invents 600 viewers of a heavier one | real viewers play 36% | 100% |
| The panel of tabs | A twentieth of 20,000 prefixes come first, and say that they lag | they hold all 1,000 seats; 99.95% of the audience seems to lag | under 100 seats; under 15% |
| Connections | 24 prefixes each take half of what is left | no browser joins | the slowest in 1.1 s |
| Unacknowledged bytes | 24 prefixes never acknowledge | the page takes 8.3 s | at most 2.0 s |
| Checks of tickets | One address offers 40,000 forgeries a second | 0.75 cores | 0.25 |
| The tracker's budget | One address floods it with no cookie, beside the other services | the page takes 22 s | 1.5 s |

The panel's row is a test of the tracker alone, on virtual time. The others are real processes, one run each.

## What changed

- The cap follows the number of prefixes in each swarm. The loads that viewers choose by leave out doubted demand.
- The panel is the prefixes with the lowest keyed hashes, which is bottom-k sampling. A member that is displaced hands its followers on.
  A threshold, as in the survey, would also have worked, but leaves the panel short when few of the audience are tabs.
- "Take more only while you hold less than is free" leaves nothing after log₂ of the limit, which is a dozen prefixes. The last quarter is now
  for those who hold under four. Dropping a connection of the heaviest prefix would be fairer still, but needs an index that nothing else does.
- Unproven requests counted against their prefix only once the tracker's budget was spent, and what it spends now comes off that for browsers. They always count.
- A prefix's recent checks raise the level of the bucket below which it may not draw.

## Wrong guesses

- The reserve alone made the page slower, 10.3 s. A light user got one segment at a time, and its room came back only at the listener's next tick.
  A writer that finds no room now first asks the kernel what has been acknowledged.
- We expected forged tickets to keep buyers out. They got in within 0.7 s, through the gaps in the flood. Only the processor suffered.
- We first put the invented viewers in a lighter rendition. Nobody missed anything: a rendition's floor is in proportion to its rate, so only light ones starve.
- We expected that floods, or pulses of SYNs, would lose enough heartbeats to make a standby take over. None did.
- We expected that false claims to have no other path would take a small origin's streams from its swarm. With 14 viewers and with 20, all played everything.
