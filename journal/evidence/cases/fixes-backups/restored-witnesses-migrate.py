#!/usr/bin/env python3
"""On v0.2.0 the keys move from the witnesses to four newcomers. The witnesses go back to images from before the newcomers'
admission, all upgrade, and the pool migrates. --control: nobody is restored."""
from oldlib import *


def check(w):
    node = Node(w)
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST)
    w.await_votes(keys)
    w.take_images(OLD, FIRST)
    w.admit(OLD, SECOND)
    w.move(OLD, keys[:3], SECOND)
    w.pool(NEW, "payer", guardian=False), w.pool(NEW, "deploy", guardian=False)
    for name in SECOND:
        w.upgrade([name]), w.wait_epochs(1)
    w.stop(FIRST)
    w.restore([] if CONTROL else FIRST)
    w.stop(SECOND), w.start(NEW, FIRST, "--beacon", node.url), w.start(NEW, SECOND)
    say(w.insist(NEW, "migrate").stdout)
    node.late = True
    w.await_votes(keys)
    return w.verdict(5)


main(check)
