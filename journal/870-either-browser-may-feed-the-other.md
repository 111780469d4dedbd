# 870. A test assumed that the first browser feeds the second

**How it showed.** "Firefox feeds Chromium", in `web/test/firefox.test.js`, failed once. Firefox had forwarded 1.07 MB in 45 s, and the test asks for 2. Both browsers were playing, and the origin sent its usual 2.8 Mbit/s.

**The cause.** The origin [divides its seeding](216-one-ledger.md) by its children's uplinks, and not by who came first. A newcomer's share grows to its full size over 12 s.
Chromium nearly always measures 18 Mbit/s in these tests. Firefox measured between 5 and 18, and either figure falls whenever [a wait for a processor is taken for a queue](604-a-wait-that-was-taken-for-a-queue.md).
If Firefox's is far the lower, Chromium soon has nearly the whole stream from the origin, and feeds Firefox. That is as it should be, and the test was wrong to forbid it.

| Firefox's uplink, in Mbit/s | Runs | Seconds until it had forwarded 2 MB |
|---|---|---|
| Measured at 8.9 to 18 | 22 | 7 to 17, and once [32](871-a-slow-first-second.md) |
| Measured at 5 to 6 | 2 | 11 and 21 |
| Limited to 2.3 | 2 | 28 and 35 |
| Limited to 1.1 | 4 | 27 to 33, and once never |

In those runs Chromium's own estimate often fell too, and each fall gave Firefox a larger share. The failed run kept no estimates, so why Firefox's was low in it is not known.
With no limit set, and six cores shared with a second test file, the old file failed in 3 runs of 4. Each time it was "Chromium feeds Firefox", in the same way. The new file was the second one, and passed 3 of 3, and 13 more beside one or two other files.

**The fix** is to the test, which is now two.

- The cap is still too small for two streams, and either browser must forward the 2 MB. The limits on freezes and on RTP are as they were, and so are the encoder's returns.
- Each browser, and a hidden Firefox, must forward 2 MB by RTP to one that only takes. With Firefox limited to 1.1 Mbit/s, that took 19 to 25 s in 6 runs of 6.

The second has a cap of 8 Mbit/s. With 4, a viewer who passes nothing on is let in only if the giver has measured enough, and was refused in 1 run of 3 at 2.3 Mbit/s.

**Other tests.** `forwarding.test.js` and `package.test.js` also wait for the first viewer to forward. They ask for 1 MB or less in 90 s, and most of that goes while the newcomer's share is still growing. We left them.
