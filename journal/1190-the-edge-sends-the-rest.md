# 1190. The edge sends the rest

The edge was a last resort, so viewers were queued, shed or kept on a low rendition while its budget lay idle.

## Why phones on Wi-Fi stayed low

An app waited 2.5 s before it asked the edge, but was sent down a rendition after 2 s in the queue. It then could not climb:
it was a net supplier of the lowest swarm, whose queue counted viewers that the edge was already feeding.

## The rule

A member that the swarm cannot feed takes the stream from the edge, stays a member and goes on uploading. The tracker counts its
upload but no demand, and gives it lanes when there are some. Spare budget stands in for the reserve.

Those with the least upload go to the edge first. The reverse was tried: a viewer on the edge is a late parent, so strong ones had
only 26 of their 45 lanes booked, and their lag spread through the swarm.

## Results

Simulated, seed 1, at a quarter of the size (250 viewers for 160 s).

| `league` | Before | After | Wanted |
|---|---|---|---|
| `quality` | 0.818 | 0.931 | 0.93 |
| `offload` | 0.353 | 0.422 | 0.50 |
| Shed | 7 | 0 | 0 |
| `served` | 0.9997 | 0.9995 | 0.999 |

An earlier build at full size gave a quality of 0.928 (from 0.797) and an offload of 0.445 (from 0.476).
Overbooking lanes by 1.0, 1.04 and 1.12 gave offloads of 0.356, 0.381 and 0.376, and the last cost quality.

## Not yet sound

- `league-faults` serves 0.81, against 0.94 without this change. Both were run with separate trackers whose grants started about 5 s back,
  and must be measured again once that is fixed.
- These tests fail: `a_relay_that_overstates_its_uplink…` (135,873, limit 130,000), `a_small_origin_and_a_relay_hold_up_no_swarm…` (0.985 on time),
  `an_office_behind_one_address_keeps_a_third…`, `a_viewer_on_http_makes_at_most_two_requests…` (served 0.891) and `the_bill_agrees_with_the_edges_log…`.
- Not run: other seeds and audiences, the browser tests, the quick cases, and most process and simulated tests.
- The code is not smaller, and has six more tunables.
