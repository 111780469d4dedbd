# 7426. Shaka on a placeholder, again

Known issue 2853 is that Shaka gives up if it is opened on the HLS of `watch` in a break. [Four answers have failed](6151-exoplayer-on-the-origins-hls.md#shaka-opened-in-a-break), all of which were empty or only gaps.

**A fifth failed too:** a placeholder that is no gap, and is answered with 404, since Shaka retries a live segment for ever. With no `CODECS` it fetches that segment while it loads, and stopped with error 1001. hls.js logged six errors, and went on.

`CODECS` might get it past that, but are not known before kick-off. And hls.js, which gives up after a number of such errors, looks the same to the server. A real black segment would suit both, but must have the tracks of a stream that has yet to come. Neither was built.
