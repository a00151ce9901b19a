#!/usr/bin/env python3
"""One member's disk is full. `pool refresh` fails and says to run it again, which the owner does three times.
The owner then replaces that member. The bug shows if the healthy members refuse that.

--control: the owner tries the refresh only once.
"""
from lib import *


def check(w):
    w.mount(["dave"])
    w.found(NEW, FIRST + ["erin"])
    w.await_votes(w.create(NEW, FIRST, 2))
    w.fill("dave")
    for _ in range(1 if CONTROL else 4):
        r = w.pool(NEW, "refresh", "--all", must=False)
        need(lambda: r.returncode, "the refresh fails", 0)
    say(r.stdout)
    r = w.pool(NEW, "replace", "dave", must=False)
    say(r.stdout)
    return int(r.returncode != 0 and "we keep 8 shares" in r.stdout)


main(check, slots=3)
