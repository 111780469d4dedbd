# 568. Attacks that look just like honest viewers

Several attacks are still open because the attacker sends exactly what honest viewers would. For each we give two cases that a server cannot tell apart, and what we considered. This is reasoning: none of the options was built.
A second reading found a design that is left to try for two of them, under "What could still be built".

## Slander from three prefixes

In one case three honest children report a parent that sent them nothing. In the other, three liars report an honest parent. The tracker gets the same messages, and the parent says the same of itself.
A tracker that keeps naming the second keeps naming the first, and [black holes then broke promise 3](215-trust.md) in 36 runs of 48. A parent cannot prove that it sent anything, since only the child could give a receipt.

| Option | Why not |
|---|---|
| Count only witnesses that have been in the table for a while, or that the tracker named the parent to | It would pass the marked test, whose liars have just arrived. But the lab's slanderers are real viewers, and anyone can ask for parents until its victim is named. |
| Let children vouch for a parent | Black holes would vouch for each other, so it moves the harm from one attack to the other. It needs a new message too. |
| More witnesses | A black hole in a small swarm has few children to report it. |

What a design can do is bound the harm. Liars discredit no more viewers than they have prefixes, for a minute at a time. The victim goes on watching, and keeps the children that it has.

## Invented viewers in many prefixes

In one case 300 people in 300 prefixes, who upload nothing, have been let in and are about to take the stream. In the other they are invented. To let more in breaks promise 4 in the first case.
Waiting to see whether they take anything does not help: on a free stream the attacker can take it, or can say that its uplinks are full, and it has most of the votes. Each prefix is believed for one viewer's demand, which is what it could cost by simply watching.
Only tickets make viewers cost something.

The same holds for a liar's share of a small origin's top-ups, or of its streams for viewers with no other path. Only the child knows what its other parents bring it, and anyone can really put itself behind a strict NAT.

## A forged flood that repeats itself

Until it has a cookie, a newcomer is an address that sends a request and repeats it. A forger can send the same bytes at the same intervals. The origin can answer only so many within its cap, so newcomers get their share of the requests and no more.

| Option | Why not |
|---|---|
| Count a repeat only after a pause | It would pass the marked test, whose copies come together. The forger would add the pause. |
| Proof of work | What a phone can do in a second, a graphics card does thousands of times. |
| Have newcomers repeat faster | It raises their share, but an honest storm would then be a flood of its own. |

A forged SYN flood is the same: each SYN-ACK is inside the cap.

## Pulses of SYNs, with no limit in the kernel

The kernel answers a SYN before a program hears of it. The only thing that a program without privilege can put in its way is a classic socket filter, which keeps no state. One in eBPF could, but Debian lets only root load those. It passes each SYN of a pulse as readily as a lone honest one, so the replies grow with the pulse.
Dropping most SYNs at all times would only raise the rate that an attacker needs, and would make every browser wait seconds. [The limit that the units set](286-a-limit-in-the-kernel.md) needs root for that reason.

## What could still be built

**Against slander, witnesses drawn by lot.** The two cases are alike only because the liars choose to be witnesses. A tracker that has had three reports could name the suspect to a few callers, drawn by lot among prefixes, and count only what those report.
A black hole is still reported by them. Three liars are drawn only as often as any three prefixes, however often they ask. It needs no new message, and a black hole would waste a few more calls. It would not help in a swarm so small that the liars are most of its prefixes. [We have since built it](810-three-more-trials.md#witnesses-drawn-by-lot), and did not keep it.

**Against a forged flood, proof from elsewhere.** The argument holds only for a newcomer who has nothing but the origin's address. A separate tracker, which is outside the cap, could give a cookie that the origin accepts. A viewer that has been here before could keep a token, as in QUIC.
On a paid stream, a first request could carry a MAC that only a ticket's holder can make. Each needs a change to the wire.

We found no such way for invented viewers, top-ups or pulses of SYNs.
