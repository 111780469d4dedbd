# 1361. What a tracker may claim

[Journal 1285](1285-words-that-outlast-their-speaker.md) left two attacks. The options below were argued, and only the last was built.

## Places

A stolen tracker could report more places than the edge has, and every tracker was then cut in proportion.

| Option | Why not |
|---|---|
| Believe no more than the budget | The sum is still too high |
| Believe no more than it was given | An honest tracker may have had its share from the other origin, and the excess would be granted twice |
| **Believe what it was given, and whatever no living tracker has** | |

A tracker that claims more is ordered to cut its own places, and the excess is kept from newcomers. If it is honest, the budget was exceeded already, and somebody had to go.

An origin that stands by, or began under 3 s ago, does not know what was given, and believes all. That is left as known issue 1285. A thief can also still hold all that is free, as any tracker with a queue can.

## The need for a key

`NeedsKey` stops a tracker with no key from answering anyone, and a listener could forge it. The origin now signs it with the hello's nonce, within its 50 replies a second to strangers. No unsigned refusal can say it, or take it back.
