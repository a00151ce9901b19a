#!/usr/bin/env python3
"""The operators of a healthy pool upgrade one at a time. Then a key becomes active whose committee has no other key.
In the control its committee is that of the active key."""
from lib import *


def scenario(w):
    w.old_pool(["erin"])
    active = w.create(2)
    queued = w.create(1, FOUNDERS if CONTROL else FOUNDERS[:3] + ["erin"], deposit=False)
    file = next(f for f in glob.glob(w.path("pool/deposits/*/deposit_data.json")) if queued[0][2:] in open(f).read())
    w.step_2()
    w.upgrade("erin", *FOUNDERS)
    w.run(NEW, "devnet", "deposit", "--chain", w.address, file)  # stands for the end of the chain's queue
    if w.attests(queued, 10):
        return False
    w.must_attest(active)
    (landed, owed), _ = w.tally(queued, 5)
    w.cli(NEW, "alice", "status", must=False)
    w.pool(NEW, "status", must=False)
    w.migrate()
    say("it attests after the migration:", w.attests(queued, 8))
    return owed > 0 and landed == 0


main(scenario)
