#!/usr/bin/env python3
"""One member is dead. Another's copy of the pool's definition is cut short on disk, and it signs on. `splitkey restart` must
refuse, or else cost no more than a slot or two. --control leaves the file whole."""
from lib import *


def landed(w, epochs):
    tally = lambda: w.lab("validators")["validators"][0]["attestations"]
    before = tally()
    w.await_epoch(w.epoch() + epochs)
    return [tally()[k] - before[k] for k in ("landed", "owed")]


def test(w):
    w.found(slots=4)
    w.create(1)
    w.await_epoch(w.epoch() + 3)
    w.stop(w.operators["alice"], signal.SIGKILL)
    if not CONTROL:
        os.truncate(w.path("dave/pools/tidewell.json"), 1000)
    say("before the restart, landed and owed:", landed(w, 4))
    r = w.run("splitkey", "restart", "--dir", "dave", check=False)
    say("restart: exit", r.returncode, r.stdout, r.stderr)
    w.await_epoch(w.epoch() + 2)
    after = landed(w, 6)
    say("after it:", after, w.run("splitkey", "status", "--dir", "dave", check=False).stdout[:1500])
    if after[0] < after[1] / 2:
        return "the restart has stopped the committee"


main(test)
