# 155. Auditing match day by its pictures

**The problem.** The audit knew one origin, one rendition, MPEG-TS and native viewers. The standby, the edge, renditions and tabs each had tests
of their own, by their authors, one fault at a time. And the audit itself had been failing unnoticed ever since renditions took three bits of an epoch's count.
With the log read rightly, its two old broadcasts kept all 37 checks at `dbb1fb0`.

**Numbers no longer say what was seen.** Two origins and three renditions give one picture up to six numbers, so a viewer can play ever higher numbers and still
show a picture twice. One did. A generation that no origin signed is also missing from every count of generations.

| The unit | Verdict |
|---|---|
| Generations in the logs, as before | Blind to repeats across epochs, and to input lost at a takeover |
| Timestamps in the output | The program rewrites them, so they are its claim and not our evidence |
| **Frames, found by their coded bytes** | Chosen. Each picture is noise, so its slice is unique, and any container must carry it unchanged |

What is due is then what the encoder sent. On a screen the same frame is known by a barcode.

**Two mistakes of ours.** We first cut a viewer's output at the lengths in its events, and saw 50,000 wrong plays: of CMAF it writes whole chunks, and each
initialisation segment only once. Now every chunk written must be the next signed one. And we first looked at a tab only when it painted a new frame.
Looking also while it stands still, and only while it is visible, turned two stray readings into an old picture that was shown for seconds.

**A second release.** There is only one version of the protocol. So by default the audit builds this code again, claiming versions 1 to 2, which tests negotiation
and nothing else. `OTHER=commit` builds any other. While these faults were being mended, the standby and a third of the viewers once ran an earlier build
by accident. The two worked together, and most of that run's slow recoveries were the earlier build's.

**It found ten faults** that the suite had passed: see [156](156-takeovers.md) and [157](157-slow-lines.md). Two broke promise 2.
Nearly all needed a second fault after a first, or one feature's fault seen through another.

**Tests that had been rewritten** were read against their history too. Four had stopped checking something, and check it again: that a full swarm still
serves its own viewers, that shedding stops, that the origin's burst is bounded by a number and not by its own tunable, and where a tab's WebSocket goes.
One allows a tick more than it did for a viewer to take lanes from newcomers, because the allocator now frees them in smaller steps. That stands.
