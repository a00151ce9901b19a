#!/usr/bin/env python3
"""On v0.2.0 keys are created at SECOND and moved to the witnesses. A takeover drops both changes. All operators upgrade, and
the pool migrates, with every operator up and on its own disk. The command doubts the keys, and says that --accept halts them for good.
So they are accepted. Later three of SECOND come back from images of before the move.
Exits 1 if the chain slashes a validator.

--control: the takeover drops nothing. --no-migration: the pool does not migrate.
"""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.admit(OLD, SECOND)
    height = re.search(r"ends with entry (\d+)", w.pool(OLD, "status", guardian=False, must=False).stdout)[1]
    keys = w.create(OLD, SECOND)
    w.await_votes(keys)
    w.take_images(OLD, SECOND)
    w.move(OLD, keys, FIRST)
    w.insist(OLD, "takeover", "--yes", "--witnesses", ",".join(FIRST), *([] if CONTROL else ["--keep", height]))
    w.upgrade(SECOND)
    w.upgrade(FIRST)
    w.await_votes(keys)
    if "--no-migration" not in sys.argv:
        r = w.pool(NEW, "migrate", must=False)
        if r.returncode:
            say(r.stdout)
            r = w.insist(NEW, "migrate", *(word for key in keys for word in ("--accept", key)))
        say(r.stdout)
    w.wait_epochs(3)
    say(len(w.voted_after(w.epoch() - 2)), "keys attest")
    w.stop(SECOND)  # heidi stays off
    w.restore(SECOND[:3])
    node = Node(w)
    node.late = True
    w.start(NEW, SECOND[:3], "--beacon", node.url)
    return w.verdict(10)


main(check)
