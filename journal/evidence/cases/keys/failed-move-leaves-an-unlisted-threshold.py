#!/usr/bin/env python3
"""A move to four new operators fails, since one's disk is full. The other three have stored their shares, which are the key.
The owner discards the move, and reads the pool's status.
The bug shows if neither command names them, although their logs show that they drop those shares only later.

--control: the fourth operator is down, so that nothing is dealt.
"""
from lib import *

THREE = SECOND[:3]


def check(w):
    w.mount(["heidi"])
    w.found(NEW, FIRST + SECOND)
    w.await_votes(keys := w.create(NEW, FIRST, 2))
    w.kill(["heidi"]) if CONTROL else w.fill("heidi")
    say(w.pool(NEW, "move", *keys, "--to", ",".join(SECOND), must=False).stdout)
    if not CONTROL:
        w.unfill("heidi")
    say("these ask for a backup:", [n for n in THREE if "needs_backup" in w.status(n)])
    words = w.pool(NEW, "discard").stdout + w.pool(NEW, "status", guardian=False, must=False).stdout
    say(words)
    holders = lambda: [n for n in THREE if "dropped the pending shares" in w.log(n)]
    need(lambda: not holders(), "the status comes before the shares expire", 0)
    until(lambda: holders() == THREE, 100)
    say("these held shares at that time:", holders())
    return int(holders() == THREE and not any(n in words for n in THREE))


main(check)
