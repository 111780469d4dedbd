# 725. Neighbours who left cost an office its quality

**How it showed.** We found it by reading [entry 841](841-an-office-filled-its-third-at-the-best-rendition.md)'s fix. With `--when-full queue`, those who are watching are to keep their quality.
But in an office that had filled its third, a test showed them being told to step down beside an edge that had room.

**The cause.** A network that is over its third may have renditions recalled, if the edge is short of room. What a viewer has drawn counts for 10 s after it has left, so a few departures can take a full office over its third.
Entry 841 made the recall depend on the room in that third too, and there is none.

**The fix.** With `queue`, the third limits only newcomers and those who climb. With `soften` it still moves those who are watching, which is what that setting is for.

**The cost.** None that we measured.

**Test.** `an_office_that_is_watching_keeps_its_quality_while_neighbours_come_and_go`, in `edge/tests/places.rs`.
