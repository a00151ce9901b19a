#!/usr/bin/env python3
"""Two members of a healthy committee have lost their execution node, and sign under the witnesses' lease.
The migration halts a key of another committee, with which they have nothing to do.

--control: that key's members answer, so the migration halts nothing.
"""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    w.admit(OLD, SECOND)
    healthy = set(w.create(OLD, FIRST[:2] + SECOND[:2], 4))
    other, = set(w.create(OLD, FIRST[2:] + SECOND[2:], 1)) - healthy
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.await_votes(healthy | {other})
    node = Node(w)
    w.upgrade(SECOND[:2], "--execution", node.url)
    w.upgrade(SECOND[2:])
    w.upgrade(FIRST)
    w.await_votes(healthy, w.epoch() + 1)
    node.cut = True
    w.wait_epochs(4)
    w.await_votes(healthy)
    if not CONTROL:
        w.stop(SECOND[2:])
    say(w.insist(NEW, "migrate", *([] if CONTROL else ["--timeout", "4s", "--accept", other])).stdout)
    since = w.epoch() + 3
    w.wait_epochs(9)
    silent = healthy - w.voted_after(since)
    say(w.status("erin"))
    say(f"{len(silent)} of {len(healthy)} keys that are not halted have stopped")
    return int(bool(silent))


main(check)
