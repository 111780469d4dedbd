# 2707. Holes that stay in paid video, and two doubts

Each row has a marked test. The options were argued, and none was built.

| Hole | Option | Against it |
|---|---|---|
| Behind a CDN, a segment's shared address works for anyone | Have it expire | A cache that asks nobody serves whoever names its one copy, so a buyer can pass on each new name. Every change also fetches a replay again, from the cap. It needs the CDN's own tokens. |
| A modified player, or many that seek at once, exceed the budget | `limit_req` on segments | It counts requests, and a segment's name does not give its size. A limit that is safe for the largest refuses honest players. |
| | `limit_rate` with `limit_conn` | nginx sends each response's first second at once. |
| | Refuse by [nginx's reports](2700-nginx-reports-what-players-fetch.md) | They are late, and go to the origin while trackers answer. Free segments are not asked about. |
| The page is outside the budget | One limit for all | See [journal 1913](1913-one-address-and-the-page.md). |
| A restart forgets a ticket's addresses | Save the count | It would work for a restart, but not a takeover, and would keep buyers' addresses on disk. It is the likeliest to try next. |
| A free match takes a paid one's room | Keep a share for each | Room lies idle beside an honest queue. Putting buyers first stops people who are watching. |
| A stolen tracker claims the edge at a takeover | Cut the largest claims first | An honest tracker with most of the edge still loses. Origins would have to sign each share. |

## Seven at once on one ticket

Journal 1909 closed this on a model's word alone. `seven_at_once_leave_a_ticket_under_five.py` tries 25 tickets with two trackers, and 25 with three. Release 0.5.0 left 23 of those 50 with three or four players. Now all have five.

## `real_ip_header`

Our nginx file sets it for its own site, so it overrides one in `http`, for that site alone. That is meant: the manual has always asked for `X-Forwarded-For`. Set in `http`, ours would change the operator's other sites. Left out, nginx would believe `X-Real-IP`, which a player can send through a CDN. The manual and the upgrade's step now say so.
