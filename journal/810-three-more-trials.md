# 810. Three more trials against attacks

These bugs are still open. We built a fix for each, and kept none. All figures are simulated.

## Witnesses drawn by lot

After three reports, a tracker drew about eight prefixes by a keyed hash, named the suspect to those of them that asked for parents, and waited for three of them to report it too.
The marked test of slander passed, and `few-holes.toml` was no worse: none of 40 seeds fell under 0.99, against one.

A larger swarm suffered. These are 120 browsers among 30 black holes, for a minute, on seeds 1 to 4.

| | `on_time` | `served` |
|---|---|---|
| As shipped | 0.998, 0.956, 0.932, 0.937 | 0.85, 0.58, 0.66, 0.56 |
| By lot | 0.970, 0.774, 0.919, 0.754 | 0.75, 0.41, 0.64, 0.33 |

On seed 1 that is what a tracker gets that believes no report at all: 0.969 and 0.73. We think that too few of those drawn ever ask, since browsers find parents through their neighbours.
A larger draw would convict sooner, but would draw the liars as often. Slander costs one parent's upload for a minute, and this costs pictures.

## A pass that names its network

A pass named its holder's home, and parents refused it from anywhere else. The marked test of [one pass at many addresses](647-one-pass-from-many-addresses.md) passed.

But an honest buyer that parents saw at another address than the origin had went from nine parents to none, and had no picture. `a_listener_who_answers_a_buyer_with_its_own_cookies_cannot_use_the_ticket_up` failed too.
A new key would mend a move, but not a buyer that has two addresses at once, as with IPv6 or a carrier's pool.

## Object keys that end with a ticket

A ticket that would run out in the first half of a period was given a second key, which named only that half. That needs no change to the wire or to viewers, and depends on the ticket, so a modified viewer cannot ask for the long key.
A ticket that ended at 60 s then fetched until 74 s, where it had fetched until 148 s. Its honest viewer played to the end, and skipped nothing.

But those objects have two names, so an edge fetches each twice. The origin sets aside one copy for its edge, and the second would be owed with no warning, whenever one ticket was about to end.
What is left to try is to set aside two copies on every paid stream with an edge. By arithmetic that costs one stream of the cap, and halves [the five minutes](648-keys-that-outlast-a-ticket.md). Each finer step costs another copy.
