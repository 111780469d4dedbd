# 3802. The step for going back to 0.5 named the wrong folder

**Found by** the tenth outside check. It was never released. After the changelog's step, neither release found the recording of a name's second match, and a deletion of it deleted nothing.

**Cause.** The step said to use the name in the link. That lacks the number which the folder of a second match has.

**Fix.** The step now takes the name from the `id`. With it, both releases found 100 of 100 pictures of a first and of a second match, and a deletion left none. No code changed, so no test was added.
