# 1066. An absent origin is not a busy one

## The problem

A caller that has never got in [backs off](1080-callers-back-off.md), even if the origin has simply not started.

## Apps

An app can tell a closed port from a reset, so after a closed port it calls twice a second again. A firewall that drops the call, or a proxy, still looks busy.

Eight apps with no UDP began 20 s before their origin. One run each, on a busy machine:

| App | First video after the origin starts, s | Wait at a takeover by a standby that started late, s |
|---|---|---|
| 0.4.0 | 5.7 to 6.6 | 1.9 |
| Backs off after any failure | 6.7 to 14.3 | 1.6 to 2.0 |
| **Not after a closed port** | 5.1 to 6.5 | 1.5 |

We had expected the back-off to delay that takeover, and it did not.

## Pages

A browser hides why a socket or a fetch failed, and a refusal before TLS can carry no message. These were considered, and none was built:

| Option | Why not |
|---|---|
| Call quickly again after some minutes | A crowd of 400,000 takes that long to get in, and would then call twice a second. |
| Call quickly unless STUN answers | A busy origin drops STUN too, and some networks block it. Overload would then bring more calls. |
| Have a busy origin delay its reset, so that a quick failure means absence | It would hold a socket for each refusal, over 20,000 for each second of delay, and fail quickly once it had none. |
| Ask by STUN each second until it first answers, and then call once | This adds at most one call, and looks safe. But a page can ask only by a peer connection, of which Chromium allows 500, and its cost needs measuring in a storm. |
