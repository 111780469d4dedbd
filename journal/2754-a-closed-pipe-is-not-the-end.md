# 2754. A closed pipe is not the end

**Found by** the fourth outside check, and [journal 1799](1799-a-pipe-that-closes-in-a-break.md). If one origin's pipe closed while the other was unheard for 1.5 s, viewers were told that the match was over. One failure at a site can cause both.

**Cause.** [An origin took a silent partner for lost](2306-nobody-signed-the-end.md) as soon as for a takeover, though an end cannot be undone.

**Fix.**

- With a pipe, it waits for 30 s of silence. Never to end would leave a lone survivor's viewers waiting for good.
- It signs no end in its partner's place if no viewer reaches it, or if its feed stopped just as the partner fell silent.
- In a break the origin holds the end back for up to 3.5 s. The standby had not allowed for that, so nobody signed if the origin died meanwhile.

**Tests.** `closed_pipes.rs`, `core/cut_off_standby_signs_the_end.py` and `core/origin_lost_as_pipes_close_in_a_break.py`.

**Cost.** If an origin is lost in a piped match's last 30 s, the end comes up to that much later. A longer absence still passes for a loss.
