# 1743. The survivor's copy goes only when it is spare

**Found by** the outside check of 0.5.0, serve 5 and 8, and access 13. A server that lost `streams.json` deleted its copy in memory unread, so an ended match went live again. A recorded call deleted it too. `carry-on` on an empty disk split the pair for good.

**Cause.** Any sealed call cleared the copy, even while the secret by which it is recognised was unknown. `carry-on` drew a new secret.

**Fix.** A call counts only if it shows a challenge from the last 30 s, and has not been seen before. Until the copy is merged or known to be foreign it stays, and the answer tells the caller to call again. `carry-on` never draws a secret.
Challenges that are each used once would need a bounded table, which a flood of recorded calls could empty. Remembering accepted calls grows only with genuine ones.

**Test.** `serve/model.rs`, `returning_server_wipes_the_survivors_memory.py`, `replayed_call_passes_for_the_dead_standby.py` and `carry_on_with_an_empty_disk_never_rejoins.py`.

**Cost.** One more call when two servers meet. A new pair's first server cannot carry on before it has met the second, unless it is started once by itself.
