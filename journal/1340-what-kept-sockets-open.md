# 1340. What kept sockets open, and what a join still costs

## The problem

[By arithmetic](1154-sockets-held-briefly.md) a browser in a rush held its socket for 3.3 s, yet 20,000 descriptors ran out at under 2,000 joins a second. Of 5,600 who came to a small storm, 4,300 still had a socket at its end.
No profile showed why. Printing every message of one browser in a hundred did, and so did reading the code with that count in hand.

| Cause | Fix |
|---|---|
| A browser that the origin invited went on announcing. Scripted ones never accept, so the origin invited most of them. Real ones with no UDP would do the same | In a rush it stops like any other, and resumes once it is the origin's child |
| An offer to a parent that never answered was repeated after the socket had closed, and opened another. With the first fix alone, a join opened 1.4 sockets | After the last reply, no signal that a page sends keeps a socket or opens one. A join then opened 1.0 |
| On a paid stream the last reply is sealed, so the page lingered for 3 s and not 1 | The sealed reply says that it is the last. Not timed |

## Fewer writes

- A socket used to rest after a signal, so the first left alone. The wait now comes first, lasts up to 200 ms, and ends with the last answer that the browser awaits.
- A rush begins at 250 joins a second, and not 667. A newcomer is on offer for as long as keeps 150 there, and not 4,000, so that its offers come together.
- Parents so fresh have not gone or filled up, so twelve are named, and not fifteen. That saves six signals and six peer connections.
- The role's thread looks every 8 ms, where it was woken for nearly every message.

These were not timed apart. With the rush's rules and without, 2,800 simulated browsers who came in 7 s were served 0.9891, 0.9900 and 0.9894, against 0.9898, 0.9896 and 0.9899. The median join was 2.7 s in all six.
The simulator does not gather writes. On a fully busy server, traced answers came 0.55 to 0.9 s after their offers.

## Measured

Release builds, by turns, on an idle virtual machine of 32 cores. The first two storms lasted 25 s and ran side by side. Joins a second in the second half:

| Cores, offered | `46758b48` | After |
|---|---|---|
| 1, 800 | 338, 397, 341 | 570, 625, 625 |
| 4, 3,200 | 1,579, 1,717, 1,623 | 2,759, 2,780, 2,800 |
| 8, 4,444 for 30 s, at 5% loss and 100 ms | 1,858 [in an earlier run](1170-a-thread-for-each-core.md) | 3,884, 3,894, 3,920 |

One later run of 3,500 a second on eight cores, which the host held up, also ran out of descriptors, and let in 87%.

A little of the gain is the script's: it now chooses AES-128 as browsers do, which spares the server SHA-384, about 1% of a join. It also asks the time four more times after a quick start, as the page does.

`costly_handshakes` took 0.43, 0.43, 0.40 and 0.45 cores at loads of 70 to 100, and 0.50 with [1342](1342-bundles-and-displacement.md)'s changes. Its limit is 0.5, and it took 0.52 to 0.63.

## What is left

A join takes about 1.4 ms, eight times the roofline of 0.18, which has no STUN.

| Thread | ms | |
|---|---|---|
| Sockets | 0.75 | Two fifths is the kernel's. Cryptography is a seventh, and allocation a tenth |
| STUN | 0.45 | 56 requests, of which half are keepalives. Five sixths is the kernel's |
| The role | 0.1 | |
| Accepting and refusing | 0.05 | |

No function has 3%. The hottest instructions that we looked at were first touches of memory, so we think that each wake-up of a socket pays mostly for cache misses. Faster cryptography could save a twentieth at most.
On one core, the 1,500 browsers of the panel and the dashboard's sample weigh heavily too: they announce every 2 s, and their offers come one at a time.

Not tried: a page behind a NAT that keeps ports could work out its public address with no STUN. And a write that waits wakes its task twice, once only to set a timer.

## Wrong guesses

We first doubled the first limit on callers. On cores that other programs half filled, that server then let nobody in for 17 s, though the old code came to that too. The limit now starts from the rate that the server has lately taken, if that is higher.
