# The fallback on air

**How it showed.** 90 s after the origin was killed, a viewer who had been watching still had a spinner. A newcomer had the site's fallback in 8 s.

**The cause.** Once there has been a picture, the state is `live` or `waiting`, and `waiting` never began the fallback.

**The fix.** Ten seconds of `waiting` begin it, whatever the reason. The viewer had it 15 s after the origin died.

**The cost.** It also begins when the encoder is away, or when a viewer starves for that long, and the site's CDN pays for that.

**The tests.** "a viewer who is watching when the origin dies…" in `web/test/fallback.test.js`, and `audit/cases/browser/fallback_never_starts_on_air.mjs`.
