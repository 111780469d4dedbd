# 1581. A gap after the opening

**The problem.** A case about picture-in-picture failed because a video that had just been playing had no metadata. The element had been emptied 0.3 to 0.4 s after its first picture, and the page counted one to three skipped generations.

[The opening](1253-the-opening.md) passes its video to the core, from the last keyframe that it showed. The core cannot choose a start until it has read the time for itself, but it fetches meanwhile.
If that brought the next keyframe, playout took the newer one, as it does for any viewer that has shown nothing. What lay between was skipped, and MPEG-TS must then start afresh.

| Option | Why, or why not |
|---|---|
| Keep the first fetched keyframe for every viewer (not built) | One that has shown nothing is better off with the newest. |
| Count the opening's generations as played by the core (not built) | Leases and admission would then treat a newcomer as one who is watching. |
| **Playout prefers the page's keyframe, while there is time to go on from it** | Chosen. Nothing changes for an app, or in the simulator, which has no opening. |

`audit/cases/browser/picture_restarts_after_the_opening.mjs` opens 30 pages at every point between two keyframes, on loopback with no edge, at a load of 115 on 32 cores.
In two runs each, 5 and 6 pages skipped before the change, and none after it.

**A wrong turn.** 52 visits at other intervals never showed it, so it seemed at first to need picture-in-picture. Why those escaped was not traced.

**What is left.** A core that comes so late that it asks for a lease of its own is passed nothing, and can still leave a gap.
