#!/usr/bin/env python3
"""A pool migrates and moves its keys. The new members restart one at a time while their execution node is down, and sign on.
Three former members then come back from images that hold v0.2.0.

--control: the execution node is up.
"""
from slashlib import *


def check(w):
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST)
    w.admit(OLD, SECOND)
    w.await_votes(keys)
    w.stop(FIRST)
    for name in FIRST:
        w.copy(name, name + ".image")
    w.start(NEW, FIRST)
    w.upgrade(SECOND)
    if "NOTHING STOPS" in w.migrate().stdout:
        raise SetUp("the migration has left no dead end")
    w.move(NEW, keys, SECOND)
    w.stop(FIRST)
    execution = Node(w)
    execution.cut = not CONTROL
    for name in SECOND:
        w.stop([name])
        w.start(NEW, [name], "--execution", execution.url)
        w.wait_epochs(2)
    w.await_votes(keys)
    w.restore(FIRST[:3])
    node = Node(w)
    node.late = True
    w.start(OLD, FIRST[:3], "--beacon", node.url)
    return w.verdict(6)


main(check)
