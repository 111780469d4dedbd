# 5751. The end, after a restart

**The problem.** A broadcast never ended if its origin restarted while `--end-after` was running. The wait began only when an encoder left, and of two origins that stood by, neither signed the end.

## The wait

An end cannot be undone, so a restart must not bring it closer.

| An origin that starts on a log with no end | Verdict |
|---|---|
| Waits for what was left of the time | Not built. With a short time, it would end before an encoder that it had dropped could connect again. |
| Always waits the whole time again | Not built. Last week's broadcast, if it was stopped with no end, would end today's before its encoder came. |
| **Waits the whole time, 10 s, and as long as the log has been silent, if it starts within 5 minutes of when the end was due** | Chosen. Encoders that back off try again within that. |

One that starts later takes it for another broadcast, and waits for an encoder without limit.

## Who signs it

A restarted origin says that it has no input, just as one does whose encoder is about to return. So its partner may not end the broadcast on that word.
The end is signed once both have said that their inputs are over, by the primary if it is there. An origin that has never heard its partner broadcast signs it after the usual silence, if viewers reach it.
