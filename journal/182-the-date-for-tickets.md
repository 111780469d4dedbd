# Tickets follow corrections of the clock

## The problem

The origin and the trackers read the wall clock once, and counted on from there with the monotonic clock. A machine that boots with a wrong
clock and is then put right by NTP therefore kept the wrong date until it was restarted. Four hours fast, it refused every new ticket of three hours.

Reading the clock again fixes the servers, but not the swarm. A viewer never trusts its own clock, and took the date from its pass. So all who joined
before the correction would go on refusing, as expired, the passes that the origin now gave out.

## Choices, for the viewers

| | Against |
|---|---|
| Date passes by the origin's old clock for ever, and shift each expiry to suit | Trackers and a standby judge passes by their own clocks, which are right |
| Take the date from a child's pass | A pass from before the correction could be replayed to move any parent's date |
| Answer a wrongly dated pass with a new one | In a large audience, most viewers never call the origin's tracker again |
| **Put the date in the signed time** | 11 more bytes in each reply, on paid streams only |

Only the last was built. Every viewer already asks for the signed time every ten minutes, with a nonce, so it cannot be replayed.

Ten minutes is too long for a newcomer whom every parent refuses. But an honest viewer stops when its pass runs out, so being shown an expired pass is
itself a sign that our date may be wrong. A parent then asks for the time again, at most once in 10 s, so that a stranger cannot turn viewers on the origin.

The servers compare the two clocks at each turn of their loop, and follow any change of a quarter of a second. Epochs and the ages of generations
never depended on the wall clock, and still do not.

## Result

The audit's `clock_steps` starts a real origin half an hour fast, lets 24 viewers join, and puts the clock right. A ticket of ten minutes played nothing
before, and now plays. After a step forward it is refused again.

## What is left

After a step *forward*, a parent that is shown no expired pass keeps the old date for up to ten minutes. Until then it may feed a viewer whose ticket
has run out and who ignores the origin's refusal.
