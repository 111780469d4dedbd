# 781. A viewer on HTTP alone did not step down

**This is fixed in part.** All figures are simulated. [784](784-one-stall-is-not-a-slow-path.md) amends the fix.

**How it showed.** Twelve distant viewers with no UDP, each beside a download, skipped through busy scenes and stayed on the best rendition. [546](546-two-faults-behind-red-tests.md) has a fix that made it worse.

**The cause.** A viewer steps down when it falls behind, and then carries on from the next keyframe. But it knew how far behind it was only from its parents' manifests. The earlier fix stepped down without that knowledge, and so started afresh near the live edge.

**The fix.** While its fetches are slower than the stream, such a viewer dates what it lacks by the last generation that it has. The usual step down then does the rest. It moves up again only once it is less than 4 s behind.

| `leases_skip_in_a_busy_scene.toml`, eight seeds | `on_time` | The worst | `quality` |
|---|---|---|---|
| Before | 0.905 | 0.853 | 0.88 |
| Stepping down | 0.946 | 0.914 | 0.53 |
| Only to the next rendition, and fetching nothing past the keyframe | 0.925 | 0.876 | 0.54 |
| **Stepping down, and not up while behind** | 0.959 | 0.923 | 0.37 |

**Left.** In the runs that we read, most of what is still lost is in a viewer's first seconds. It starts on the best rendition, about 5 s behind, and has no time left to change.

**What it costs.** Quality, as the table shows. These viewers go to the lowest rendition, since they upload nothing, and are slow to come back.

**Test.** `viewers_on_http_alone_step_down_when_their_fetches_fall_behind`, in `simulated`.
