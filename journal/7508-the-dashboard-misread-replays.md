# 7508. The dashboard misread replays and ended matches

**Found by** the outside check of 0.7.0, screens 2, 3, 6 and 11, and a lead of serve.

| Seen | Cause | Fix |
|---|---|---|
| A replay's rate was 0 in 23 readings of 30 | Pages fetch several seconds at once. | While only old video is sent, the rate is the mean of 20 readings. |
| An ended match had no plots | Its readings went when it stopped running. | They stay for three hours, under a line that says when they end. |
| A fan who had rewound was "Paused by the viewer" | A page reports both alike. | The row says that it has both. They are still not told apart. |
| "No NAT" had NATs that change ports | That is also the state of a viewer who has yet to find out. | The row says so. |
| The API's `viewers` was 0 in a replay | It read only a running stream. | It counts old video's viewers, as the dashboard does. |

Headings no longer run together, and notes wrap.

**The tests** are in `reporter.rs` and `monitor/history.rs`, and `matches.test.js`.

**The cost** is up to half an hour of readings in memory for each match of the last three hours.
