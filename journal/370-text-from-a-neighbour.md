# Text from a neighbour

**How it showed.** A neighbour sent 1,000 text messages of `2000000000` on its data channel. The victim's picture stood still for 39 s of 40, and its process grew from 300 to 2,200 MB.

**The cause.** The page wrapped each message in a `Uint8Array`, which takes a string for a length. That array was then copied into the core's memory, which never shrinks.

**The fix.** A message is dropped unless it is binary and at most 1,500 bytes long, which is the limit at a native node. Under the same attack the picture did not stop, and the largest process had 360 MB.

**The cost.** None.

**The tests.** `web/test/data-channel.test.js`, and `audit/cases/browser/text_message_freezes_peer.mjs`.
