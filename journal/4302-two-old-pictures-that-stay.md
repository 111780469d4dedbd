# 4302. Two old pictures that no page can remove

[Journal 603](603-old-pictures-that-no-page-can-remove.md) and [1042](1042-no-window-without-a-twin.md) left two known issues. A second reading looked for fixes, by argument alone, and found none. Both are now [limits](../docs/limits.md#the-player).

**A browser that wakes.** Only a frame that was black before the stop would help. Nothing announces the stop, and an animation needs the compositor, which is stopped too.

**A forbidden window that its user opens, while the site's script hangs.**

| Idea | Why not |
|---|---|
| Feed the element from the worker, which could append black | Firefox has no Media Source in workers, and it is the browser that offers the override. |
| Let the buffer end in a black keyframe | Each append would overwrite it, and a browser then drops video up to the next keyframe. |
| Let the buffer end in a frame that cannot be decoded | The same, and a failed element keeps its last frame. |
| Play in a frame from another site, which has its own thread | The library plays in the site's own element. A site that can do without that may frame the origin's page. |

**The bounds that hold** are tested. `woken_browser_keeps_its_picture.mjs` asks that the picture be gone half a second after waking, and `overridden_small_window_outlasts_a_held_script.mjs` a second after the script runs again.
The audit allows four late sightings in a broadcast, each within 0.1 s of a wake, which was that issue's floor.
