#!/usr/bin/env python3
"""Two members of a committee of 7 are dead, which it bears. `pool resize --size 4` has five healthy members to choose from.
The bug shows if it chooses dead ones, and so fails, also on a repeat.

--barred: the two run, and are barred. That passes: no new committee of four has both.
--control: no member is dead or barred.
"""
from lib import *

SEVEN, TWO, BARRED = (FIRST + SECOND)[:7], FIRST[:2], "--barred" in sys.argv


def check(w):
    w.found(NEW, SEVEN)
    w.await_votes(w.create(NEW, SEVEN, 16))
    if BARRED:
        for n in TWO:
            w.pool(NEW, "bar", n)
    elif not CONTROL:
        w.kill(TWO)
        w.wait_epochs(3)
    for _ in range(2):
        say((r := w.pool(NEW, "resize", "--all", "--size", "4", must=False)).stdout)
    if not BARRED:
        return int(r.returncode != 0)
    w.wait_epochs(2)
    say(status := w.pool(NEW, "status", guardian=False, must=False).stdout)
    say(both := len(re.findall(r"of 4 members ready: alice, bob,", status)), "of 16 committees of four have both barred members")
    return int(both > 0)


main(check)
