# 270. SRT handshakes are saved after a failed write

**How it showed.** It was found by reading. After one failed write, no later handshake was saved, and nothing said so. A recording of one would have been accepted after a restart.

**The cause.** The thread that saves them ended at its first error.

**The fix.** It warns, and tries that handshake again each second, after cutting off whatever the failed write left.

**What it cost.** Nothing.

**Tests.** `a_write_that_fails_loses_neither_its_handshake_nor_the_next`.
