# 1944. One place decides a viewer's state

**Found by** the outside check of 0.5.0, screens 1 and 5. With the encoder stopped, newcomers were told that the broadcast was full, at 1% of the cap, and some still were after its end.
A rewound viewer whose video ran out had "waiting" and "interrupted" swap 150 times in 38 s. Our own test then found a page that came just as a broadcast ended, and said `blocked` for good.

**The cause.** Two pollers asked the origins, each in a few states only. One told its answer past the rewinder, which then told its own.

| Design | Judgement |
|---|---|
| Have trackers refuse nobody while there is no video | Not built. Their queue is real, and a viewer also guesses `full` and `blocked` by itself. |
| **Pass every state, live or rewound, through one last step** | While there is no picture, `AirWatch` asks the origins. What they say replaces the swarm's reason. |

**The tests** are in `web/test/off-air.test.js`.

**The cost.** Queued and refused viewers now ask `/status`. While the stream is live they do so after about 2, 10 and 40 s, and then once a minute.
So someone who was queued before an interruption may learn of it a minute late, and a newcomer can see the swarm's reason for up to 3 s.
