#!/usr/bin/env python3
"""Upgraded witnesses with keys in use are cut off during a takeover and a move. The new witnesses go down, and three former
members return from images of v0.2.0. --control: the first witnesses hear of the takeover before that.
"""
from lib import *


def check(w):
    net = Partition(w, FIRST + SECOND + THIRD, THIRD)
    w.found(OLD, THIRD)
    w.admit(OLD, FIRST + SECOND)
    keys = w.create(OLD, FIRST, 2)
    everything = w.create(OLD, THIRD, 4)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.await_votes(everything)
    w.take_images(OLD, FIRST)
    w.upgrade(THIRD)
    w.await_votes(everything)
    net.cut = THIRD
    w.insist(OLD, "takeover", "--yes", "--witnesses", ",".join(SECOND))
    w.move(OLD, keys, SECOND)
    if CONTROL:
        net.cut = []
        w.wait_epochs(4)
    w.stop(FIRST + SECOND)
    net.cut = []
    w.restore(FIRST[:3])
    since = w.epoch()
    w.start(OLD, FIRST[:3])
    w.wait_epochs(8)
    signing = set(keys) & w.voted_after(since)
    say(f"the former members have signed for {len(signing)} of {len(keys)} moved keys")
    return int(bool(signing))


main(check)
