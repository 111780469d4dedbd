# 4052. Three guesses about the other encoder, removed

Each was a listed wrong answer, and each earlier fix had moved a threshold. Now the origin skips or waits where it cannot know, and the operator can tell it more.

| Guess | What went wrong | Now | What it costs |
|---|---|---|---|
| A partner that is silent for 1.5 s, or [30 s with a pipe](2754-a-closed-pipe-is-not-the-end.md), is lost | Viewers were told that a match was over | The end needs the partner's word, a file that both play, SIGUSR1 or `--end-after` | A lone survivor's viewers wait for the operator |
| An unlike encoder lags by [at most 8 s](1805-a-lag-over-a-still-picture.md) | A lag of 14 s repeated 3 to 6 s | 30 s, the most that any lag is believed to be, unless `--max-feed-lag` says less | Without that option, such a takeover stands still for 30 s |
| Inputs that nothing lines up [are level](1792-renditions-of-two-encoders.md) | A change of quality repeated their difference | Such a rendition is only recorded, unless `--input-delay` gives its delay | Without that option, a second rendition begins a keyframe later at best |

Each has a warning that names the option, and the last two stand before any viewer is harmed.

| Not built | Why |
|---|---|
| Take equal timestamps at equal times for one encoder | It would spare most users `--input-delay 0`. But two encoders that one script starts have both, whatever the delay before them. |
| Compare the partner's pictures with ours | It would measure the lag and skip nothing. The standby has the partner's video only with `--rewind`, and would have to decode it. |
| Take a closed port for a lost partner | Its process may be starting again, with an encoder that is still sending. |

**What is left.** An origin that has never heard its partner still ends the broadcast by itself. Viewers still allow such a standby 8 s of lag, and a takeover over a silent slate still [takes the least lag that fits](2606-what-is-new-over-a-slate.md). Those two, and a declared lag that is false, stay a known issue. The skip of 30 s is another.
