# What moved to a library, and what did not

A review listed what we had written that a library might do better.

| Ours | Suggested | Now |
|---|---|---|
| Logging | `tracing` | **Replaced.** Only the formatting layer is ours ([69](69-params-and-diagnostics.md)) |
| Waiting on a socket | `mio` | **Replaced.** The old way kept the viewer from building for Windows |
| The scenario parser | `serde`, with `toml::Spanned` | **Replaced.** It was to halve the code, and did not: about 580 lines became 760. But each key's type and limits are now declared once |
| Two families of cryptography, several times over | One copy | **Done,** but for one older `hmac` ([85](85-one-copy-of-the-cryptography.md)) |
| HLS on the viewer's port | `axum` | Kept: the endless stream on the same port needs the socket itself ([74](74-the-media-ports.md#why-hls-did-not-move-to-axum)) |
| SRT through ffmpeg | `srt-tokio` or libsrt | Kept, with both complaints mended ([73](73-an-encoder-returns.md#srt)) |
| The dashboard's charts | `uplot` | Kept, and not tried. They are 94 lines, built into the program as they are. A library would need npm in `cargo build`, or a copy of it in this repository |

One went the other way: RTMP is now our own, since the library could be made to panic ([74](74-the-media-ports.md)).
