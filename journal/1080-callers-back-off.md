# 1080. Callers back off

## The problem

A browser that could not open its WebSocket tried again every 0.5 s, and kept sixteen spare peer connections asking for STUN meanwhile.
Both loads grow with the number who wait: 6,000 refused a second are 120,000 callers after 20 s.

## Choices

| Waits of a newcomer | Sockets tried for each of 7,500 arrivals a second, over 24 s |
|---|---|
| 0.5, 1.5, 4.5, 8, 8 s | 4.4 and 4.7 |
| **1, 4, 16, 16 s** | 3.1 and 3.2 |

A refusal costs the origin about 23 µs, so the difference is a quarter of a core. The price is that a page opened long before its origin starts joins up to 24 s late.
A browser cannot tell a reset from a closed port, so the two cannot have different waits.

A caller that has had a socket open keeps to 0.5 s, since its picture may depend on a restarted origin. Every wait is spread by half either way, by a hash of the caller's clock.

Backing off does nothing by itself. Against the old origin, these callers joined at 0 a second in the second half.

## Spare connections

We first made spares only once a socket had opened. That cost tabs on thin lines: 6 of 12 seeds fell below `served` 0.8 in
`a_tab_whose_line_is_filled_by_its_first_fetch_starts_again_on_the_lowest_rendition`, which allows two. We did not trace why.
So a tab makes them at once, as before, drops them if its first socket fails, and makes them again when one opens. A join that is not refused is unchanged.
A distant browser may have asked once for each before it hears of the refusal, so [the origin limits those answers](1083-video-never-waits-for-newcomers.md).
