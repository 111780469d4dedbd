# 1250. mpegts.js only for streams that need it

**The problem.** The page was 388 kB gzipped, of a limit of 400. mpegts.js was 43 kB of that, and video that comes by RTMP, SRT or UDP is carried as CMAF and never uses it.

| Option | Judgement |
|---|---|
| Repackage MPEG-TS in the core | It moves the bytes into the WebAssembly, and loses the codecs that only mpegts.js knows |
| Name the container in the link | A link outlives a change of encoder, and is printed before any video has come |
| Download it when the first MPEG-TS comes | Always right, but one to three round trips later to the first picture |
| **That, and a hint** | The answer to a page's request for a quick start says `isTs`, whether or not it is granted |

A visit to a CMAF stream fell to 345 kB. With 100 ms to the servers the hint comes at 444 ms and the file at 697, before the first verified video at 802.
A paid broadcast gets no hint, since its page asks for nothing before the core has come.

**What went wrong.** A storm's scripted browser did not ask for the new file, and the test that holds it against Chromium said so.
