# 6905. Which limits are impossible

Release 0.7 had moved a dozen bugs to the limits, and dropped or narrowed the words of over thirty promises. The words are back, in the manual and in the list. A promise that is broken is a known issue.

A second reading, by argument alone, judged what is left in `docs/limits.md`.

| Limit | Verdict |
|---|---|
| A waking browser; an overridden ban on picture-in-picture | No fix: no code of ours can run |
| A stalled write; a frozen viewer; a jump within a backlog; an encoder that is late from its start; two stored bills | No fix: a sound case has the same input |
| GStreamer's repeat | No fix for its own connection. When our origin fails, the cache could be filled first, at a cost in delay: known issue 6928 |
| A slow backlog | Some rate always escapes, but ours are choices: 05 |
| A frozen origin | No fix if it is alone. A standby or a tracker could be asked: 06 |
| A standby's feed that is over 30 s late | The window is a choice: 07 |
| A picture that waits for a keyframe; unannounced sound in browsers | Fixable: 6929 and 7314 |

The rates of the quality gate were not tightened. That needs each row measured again, once the core has settled: 6927.
