# A frame with no address

**How it showed.** In an `<iframe srcdoc>` on an HTTPS page, the player said `unreachable` for ever.

**The cause.** Such a frame's `location` is `about:srcdoc`, so the player dialled `ws://`, which the browser forbids there.

**The fix.** A frame with no address of its own goes by its maker's. Other pages still go by `location`, since a `<base>` may have another scheme than its page.

**The cost.** None.

**The tests.** `web/test/addresses.test.js`, and `audit/cases/browser/srcdoc_frame_never_plays.mjs`.
