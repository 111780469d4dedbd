# 1100. Protocol 2

**The problem.** Trackers, takeovers and many streams all need changes on the wire that an old peer cannot ignore. Version 1 also carried weaker forms for 0.3, which was never published. And 21 signed fields had their tags in seven files, with setters that left a field out in silence if 255 bytes were full.

## The table

| Option | Why, or why not |
|---|---|
| A struct of optional fields, as other messages have | A node must forward signed fields that it does not know, byte for byte. It would hold both the bytes and the struct in every manifest. |
| Setters that return an error | No caller could do anything with it. |
| **Typed constants, each with its longest encoding** | The compiler adds the lengths up, so a row that would not fit does not build. The specification's tables are written from the same rows. |

Manifests kept their tags and layouts, since logs hold them. The test that exports a folder of 0.4 passes unchanged.

## What went

Tickets in the clear, offers with no cookie, a pass shown to a separate tracker as to an origin, reports of a parent with no key, a heartbeat's second MAC, signed times with no date, and the warning of the edge's old key.

Two of those were more than dead weight. A modified viewer could ask for a pass in the clear, and got one whose requests needed no MAC. And a report with no key skipped the check for framing. Our own attackers used both, so they now seal their tickets and learn their victims' keys.

## What stays

The handshake, the head of a request and the signed time keep their layouts. Those are how a viewer of 0.4 learns, from a signature, that it must upgrade.

## Tests

Four tests of what went were deleted with it, as was one lie of `no_lie_aims_more_than_a_trickle…`, an offer with a forged source that a tracker passed on. The test that such an offer is passed on now asserts that it is not.
The audit's `forged_tickets` cannot seal a ticket with Python's own library. It now floods with sealed requests that do not open and with passes whose signatures are wrong, by turns. Both draw on the same budget of checks as before.
