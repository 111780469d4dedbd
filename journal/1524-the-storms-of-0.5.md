# 1524. The storms of 0.5, and what they miss

[The results](5351-results-up-to-0.6.md#storms-and-relays) have every run. Release 0.4.0 speaks protocol 1, so the storm of `d51e4fe1` drove it. The relay was not measured again.

## 1,000 joins a second for each core

One core takes 617 to 678, and four take 2,895, which is 4.6 times the median. A join thus costs 1.4 to 1.6 ms, eight or nine times the roofline of 0.18, which has no STUN.
[The profile](1340-what-kept-sockets-open.md#what-is-left) is flat: 0.75 ms for sockets, 0.45 for STUN and 0.15 for the rest. We took no new one of a lone origin, and tried nothing new. [Bundles](1342-bundles-and-displacement.md) gained nothing.

## 4,444 a second at a distance

A lone origin of eight cores let in a steady 3,500 to 3,800 a second after the first ten, for 90 s, on 6.5 cores. It held 19,333 descriptors, which is all that it gives newcomers.
So each join holds one for 5.3 s at 5% loss and 100 ms, and the goal needs 4.3 s, or 24,000 descriptors. It would then need 7.9 cores. [Displacing finished sockets](1342-bundles-and-displacement.md) was unstable.

## 8,000 a second at four trackers

A paid join costs the servers 2.5 ms, so that needs 20 cores, and [the crowd needs more](1369-four-trackers-again.md). The trackers had 12 of the machine's 32. [Many machines](1523-two-million-again.md) took three times that rate.

## 160 first visits a second

This was met, with 161 and 162 at `720dc25f`, and is now 122 to 126. The origin peaked at 0.79 of its cap, so the cap would allow about 150.
The page has since gained the opening's module, of 98 kB beside 390. Our guess is that each visit is charged for that, though few in a rush get a quick start and fetch it. We found this too late to trace it.
