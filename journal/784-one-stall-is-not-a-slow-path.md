# 784. One stall sent viewers on HTTP to the lowest rendition

The fix of [781](781-stepping-down-on-http.md) caused this. All figures are simulated.

**How it showed.** Eight browsers with no UDP had fast, clean paths to an edge. When the network or the origin stood still for 3 s, they went to the lowest rendition and back, and skipped a little on the way.

**The cause.** One slow fetch was enough for a viewer's backlog to count. A stall makes every fetch that is under way slow, and leaves a backlog, though the next fetches make that good at once.

**The fix.** The backlog counts only from 1.2 s after the first slow fetch of a spell. A spell ends after 10 s with none, so a path that is slow again and again does not wait each time.

| | `quality` after the network stalls | After the origin stalls | On poor paths: `on_time` | `quality` |
|---|---|---|---|---|
| No step down for a backlog | 1.00 | 1.00 | 0.888 | 0.88 |
| At the first slow fetch | 0.84 | 0.90 | 0.958 | 0.34 |
| After 0.6 s of slow fetches in a row | 1.00 | 0.97 | 0.948 | 0.37 |
| After 1.2 s of them | 1.00 | 0.99 | 0.942 | 0.59 |
| The same, and only to the next rendition | | | 0.917 | 0.59 |
| **1.2 s into a spell** | 0.99 | 0.98 | 0.960 | 0.39 |

The stalls are of three seeds. The poor paths are those of `leases_skip_in_a_busy_scene.toml`, on 16 or 20 seeds.
Stalls of 2 and 4 s, an edge that was down for 2 or 3 s, and 2% loss had sent nobody down. With 5% loss, `quality` was 0.99 before and 1.00 after.

**What it costs.** A path that turns slow for good is left up to 1.2 s later.

**Test.** `one_stall_of_a_good_path_does_not_send_viewers_on_http_to_the_lowest_rendition`, in `simulated`.
