# 1464. Thin tabs over ten seeds

`thin_tabs.rs` ran one seed, and went red with [1303](1303-the-edge-sends-the-rest.md), though its scenario has no edge. The thinnest group was served 0.771 of the time, where 0.8 is asked. One of its five viewers had queued for 24 s.

| That group's `served` | `46758b48` | Now |
|---|---|---|
| Seed 1, 40 draws of `NUDGE`: mean | 0.848 | 0.848 |
| …draws under 0.8 | 3 | 3 |
| Seeds 1 to 10: mean | 0.922 | 0.918 |

So nothing got worse, and the test failed one draw in thirteen before too. It now runs ten seeds with the same scenario. Its subject, an `on_time` of 0.99, must hold on every one. `served` may be under 0.8 on one, though not under 0.6, and its mean must be 0.88. That is 0.04 under today's, where the old limit was 0.05 under seed 1's.
