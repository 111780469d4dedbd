# 178. Where the declared rate comes from

**The problem.** The core counts every uplink by the rate that the encoder is set to, if it is told that rate. The simulator always told it. The real origin never did,
so what we measured was not what a broadcaster would get.

**Options.**

| Option | For | Against |
|---|---|---|
| Require `--bitrate` | One source, and no parsing | One more thing to get right before going on air, and to forget when the encoder changes |
| Take what the input says, and let `--bitrate` overrule it | Ladders, RTMP and most HLS need no option | Encoders can be wrong |
| Also read H.264's HRD parameters, for SRT | Would cover MPEG-TS | They give a ceiling and not a mean, and x264 writes none by default |

We built the second. The others were weighed and not built. A rate that is too low does little harm, since the core never counts less than the measured mean, and drops a declaration
that the mean exceeds by a quarter. The origin then warns. A rate that is too high wastes room, and nothing warns of it: from the origin it looks just like a still picture.

**Details.**

- RTMP's `onMetaData` is searched for two keys, and not parsed, so the rule that nothing an encoder sends makes us recurse still holds.
- An encoder that aims at a quality names no video rate, or zero. The sound's rate alone must not be declared, so that gives none.
- ffmpeg counts 1,024 bits to the kilobit there. We count 1,000, and so declare 2.3% too little for it. The core's floor of the measured mean covers that.
- With `--ladder` the encoder's metadata is ignored, since viewers get our encoding and not its.
- HLS's `BANDWIDTH` is a peak, so only `AVERAGE-BANDWIDTH` is used.
- `--bitrate` changes on air, since the warning asks for it to be corrected, and a restart would cost viewers seconds.

**Seen.** A process test publishes from real ffmpeg over RTMP at 1,024 + 65.5 kbit/s, and the origin declares 1,088. It then sets 300 kbit/s on air, gets the warning, and clears it.
