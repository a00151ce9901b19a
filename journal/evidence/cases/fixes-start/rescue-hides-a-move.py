#!/usr/bin/env python3
"""Keys move to the four witnesses while four other operators are down. The witnesses are then cut off, and three former
members and the pool's folder go back to old disks. All run the new release. The guardian migrates with --gone.

--no-vouch: the four others are cut off during the move, and not down, so nobody vouches.
--control: the witnesses are not cut off. --down: the witnesses are switched off instead, and return after the migration.
"""
from lib import *

DOWN, NO_VOUCH = "--down" in sys.argv, "--no-vouch" in sys.argv


def check(w):
    net = None if DOWN else Partition(w, FIRST + SECOND + THIRD, SECOND, THIRD)
    w.found(OLD, SECOND)
    w.admit(OLD, FIRST + THIRD)
    keys = w.create(OLD, FIRST)
    everything = w.create(OLD, THIRD, 2)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.await_votes(everything)
    w.take_images(OLD, FIRST)
    w.copy("pool", "pool.image")
    if NO_VOUCH:
        w.upgrade(THIRD)
        w.await_votes(everything)
        net.cut = THIRD
    else:
        w.stop(THIRD)
    w.move(OLD, keys, SECOND)
    w.upgrade(FIRST + SECOND)
    w.await_votes(keys)
    w.stop(FIRST)
    if DOWN:
        w.stop(SECOND)
    else:
        net.cut = [] if CONTROL else SECOND
    w.restore(FIRST[:3] + ["pool"])
    node = Node(w)
    node.late = True
    w.start(NEW, FIRST[:3], "--beacon", node.url)
    returning = [] if NO_VOUCH else THIRD
    w.start(NEW, returning)
    w.wait_epochs(2)
    for name in returning:  # truthfully: these disks were never restored
        w.run(NEW, "splitkey", "vouch", "--dir", name, "--despite-switch", stdin="my disk is current\n")
    w.await_votes(set(everything) - set(keys))
    say(w.insist(NEW, "migrate", *(word for name in SECOND for word in ("--gone", name))).stdout)
    if DOWN:
        w.await_votes(keys)
        w.start(NEW, SECOND)
    w.wait_epochs(6)
    say(w.status("erin"))
    return w.verdict(6)


main(check)
