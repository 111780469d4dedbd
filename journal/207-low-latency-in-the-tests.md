# 207. Low-latency HLS in the tests

We wanted a packager that we did not write. ffmpeg 5.1 and Shaka Packager 3.8 do not list parts, Debian 12 has no GPAC, and MediaMTX's library could not be installed.
So ffmpeg cuts the parts, and 80 lines in the rig list them and hold requests. That leaves a risk that our origin and our packager share a misreading. Stock hls.js plays the same playlists, which limits it.

## A stall that was not ours

In the first trials every viewer stalled 45 s into the broadcast, for 12% and 17% of their time in two runs. It looked like the loader holding a request too long.
The trace showed that these viewers were not waiting at all, and hls.js alone then stalled in the same place, for 15% of its time. Adding `EXT-X-PROGRAM-DATE-TIME` made it 64%.

It began when the playlist first dropped a segment. From then on hls.js 1.7.5 dated the parts of the unfinished segment 4 s too early, and skipped one. We did not establish whether the fault is in hls.js or in what our playlist leaves out, such as preload hints.
The rig's playlist now drops nothing, and hls.js alone no longer stalls. So **a sliding low-latency playlist has not been tested in a browser.** ([Entry 208](208-a-sliding-playlist.md) has since found the cause, and tested one.)

The loader had taken its deadline from that date. It now also looks at the buffer, and believes whichever gives it longer.
