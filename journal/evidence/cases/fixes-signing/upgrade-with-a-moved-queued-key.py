#!/usr/bin/env python3
"""A key moves on v0.2.0 while it is queued, and becomes active during the upgrade. Then a member restarts on v0.2.0 beside
a dead one, and needs the upgraded witnesses' standing. Exits 1 if a key stops."""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    w.admit(OLD, SECOND[:3])
    w.create(OLD, FIRST[:2] + SECOND[1:3], 2)
    active = set(w.create(OLD, FIRST[1:] + SECOND[:1], 2))
    deposit, files = w.deposit, []
    w.deposit = files.append
    queued = set(w.create(OLD, FIRST, 1)) - active
    w.insist(OLD, "move", *queued, "--to", ",".join(FIRST[1:] + SECOND[:1]))
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.wait_epochs(6)
    for name in SECOND[:1] + FIRST:
        w.upgrade([name])
        w.wait_epochs(1)
    deposit(*files)
    w.stop(["grace", "frank"])
    w.start(OLD, ["frank"])
    since = w.epoch() + 4
    w.wait_epochs(9)
    voted = w.voted_after(since)
    say(f"stopped: {len(active - voted)} active keys, {len(queued - voted)} queued")
    return int(not active | queued <= voted)


main(check)
