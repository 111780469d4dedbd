# 1381. An opening that speaks to its tracker, and feeds the viewer

**The problem.** [The opening](1253-the-opening.md) only listened. So it ended with its first lease, and a paid stream had none.
And the core took whole objects from the page. The page therefore fetched what came before the keyframe too, up to 110 kB, and the core had nothing of that object until it had come. In traces at 5% loss that took another 0.3 to 0.8 s.

## A ticket before the core

| Option | Judgement |
|---|---|
| Send the ticket in the socket's address | No round trip at all, but every proxy and its log would have the ticket, which [is sealed](317-a-ticket-in-the-clear.md) everywhere else |
| Seal it with WebCrypto | A second implementation, and WebCrypto has neither BLAKE3 nor our cipher |
| **The core's own `Credentials`, in the small module** | Three round trips: a cookie, a pass and a lease. The module grew from 77 kB to 96. |
| That, as a second module for paid streams only | It would save free streams about 20 ms by calculation, for one more file that every site must copy. Not built. |
| Have the gateway fetch the cookie early | One round trip less. Not built, since a key's first request also fixes its home network, and we did not want to change that in passing. |

The viewer takes over the key, the pass and the cookie, wherever the exchange has got to. A ticket therefore sees one holder, and the core's own join is up to two round trips shorter.
The opening explains no refusal. The viewer meets it again, and says why.

Once the module could write a request, a renewal was one more. It renews only while it keeps up, since on a thin line its fetches would hold back the core that could step down.

## The hand-over

The viewer is now given verified generations, in order, and counts the page's fetches among its own. That deleted the second range of the first object, the page's copies of whole objects, a made-up response that carried the debt,
and the renaming of the lease inside each datagram, which a MAC would have forbidden anyway.

One traced visit waited 3 s for a body that TCP had stopped sending, while the core stood by. After 0.6 s of silence the viewer now fetches the rest itself. Both fetches are paid for.

## What it gains by itself

`make first-picture`, system `paid`, 100 ms and no loss, on a machine that was also running a crowd. Each figure is the median of eleven visits, in ms, and the runs took turns.

| Before | After |
|---|---|
| 2,309, 1,926, 1,911 | 1,538, 1,698, 1,469 |

With the core held back, a page now plays eleven seconds and goes on with nothing skipped.
