# 1153. An absent origin, or a busy one

## The problem

[Callers back off](1080-callers-back-off.md) to 16 s when a socket fails, and a page cannot tell a reset from a closed port. One that was opened before its origin started joined up to 24 s late, where release 0.4 took half a second.

## Options

| Option | Verdict |
|---|---|
| Never wait over 2 s | 120,000 waiting callers would cost an overloaded origin 1.4 cores in refusals |
| Back off, and ask for STUN meanwhile to learn of the start | Leaves out pages that allow no peers, or have no UDP |
| **Back off only once a server has answered STUN** | A page asks that at once anyway. Until then it calls every 1.5 s |

A page with no UDP or no consent never backs off further than 1.5 s. Nor does one whose STUN a busy server leaves unanswered, so servers should answer each stranger once.
