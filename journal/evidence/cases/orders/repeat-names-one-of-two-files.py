#!/usr/bin/env python3
"""Two plans fail while a member is down. One `pool create --json` then finishes both, and its answer is lost.
The repeat must name the same files. --control has one plan."""
from lib import *


def test(w):
    w.found()
    w.pool("delegate", "--validators", 20, *GUARDIAN)
    w.stop(w.operators["dave"])
    for batch in "a" if CONTROL else "ab":
        w.pool("plan", "--validators", 1, "--batch", batch, "--timeout", "2s")
        say(w.pool("create", "--timeout", "2s", check=False)["error"])
    w.start_operator("dave")
    w.await_epoch(w.epoch() + 8)
    lost, repeat = ([d["file"] for d in w.pool("create")["deposits"]] for _ in range(2))
    if not lost:
        raise SetupFailed("nothing was made")
    if lost != repeat:
        return "the lost answer had %s, and the repeat has %s" % (lost, repeat)


main(test)
