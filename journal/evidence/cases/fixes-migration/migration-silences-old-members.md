# After `pool migrate`, the status says that healthy members on v0.2.0 do not answer
Kind: wrong answer
Takes: plain use. The pool migrates before its last operators upgrade, as docs/pool.md allows
Breaks: P153; `pool migrate --help`: operators upgrade "when they like"
Seen: 2 of 2 runs, one of them with a longer script; control 0 of 1. v0.3.0 does not have it (0 of 1): the fix of X534 causes it

Three members still run v0.2.0, and every duty lands. `pool status` exits 1 with "These operators do not answer" and "1 of 4 members ready", and advises checking this machine's network. It no longer says that they must upgrade. v0.3.0 shows 4 of 4 ready, and asks for the upgrade. `pool plan` and `pool policy` still name them rightly.

Cause: each migration now makes a new hot key, of which v0.2.0 never learns. Its log has "link refused: we serve no pool with the key", with the new key.

Fix to try: ask an operator that refuses the hot key again with the reader's key, and report its release.
