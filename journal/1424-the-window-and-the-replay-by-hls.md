# 1424. The window and the replay, by HLS

With `--rewind`, [the index](1420-segments-from-an-index.md) keeps the whole window. A segment has one name, whether it is made from memory or from the log, and one from the log waits its turn among all old video.

- **A playlist of three hours** has 5,400 segments. With a secret for each it would hardly compress, so 32 share one.
- **Waiting for the log must not hold nginx's connections for live segments,** and a name does not say which kind it is. So nginx first asks for a live one, is told 410, and asks again on other connections.
- **Chromium fetches the first listed segment,** wherever it is to begin. So those at the front whose video has gone are not listed.
- **A finished playlist is fetched once.** Nothing then says that a player is still there, so a lease cannot be renewed. A rate is set aside for each address and ticket, for the replay's length or 15 minutes if that is less, and billed so.
  Holding it for three hours would let a few short visits fill the budget. Not marking the end would keep players asking, but they would start at the end.
