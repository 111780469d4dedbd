# 7423. A rendition that has stopped

**Found by** a tester's check of d443cf2e. When one of several inputs stopped, its HLS playlist stood still for as long as the match lasted, and so did its players.

| Option | Judgement |
|---|---|
| Refuse that playlist | Players that change quality would move. Any other would end, though the rendition may return, and so would all who take their sound from it. |
| **List another rendition's segments** | Chosen. A rendition that returns already signs such stand-ins for its gap, so readers only list them sooner. |

What is listed must be what is later signed. So both take the lowest rendition that goes on, where the writer took whichever was a moment ahead. Readers begin once 8 s are lacking, and stay 3 s behind.
A rendition's last piece is cut only when it returns, and by then a stand-in has its number. So the writer leaves that out once 6 s are lacking. [So it does video that was held up](7460-a-rendition-that-was-held-up.md).

**The cost.** Its players wait about 8 s once. If the rendition that stands in stops too, the same numbers get other segments.

**Tests.** `a_rendition_that_has_stopped_lists_anothers_segments_and_takes_none_back_when_it_returns`, and `core/hls_playlist_of_a_stopped_rendition_stands_still.py`.
