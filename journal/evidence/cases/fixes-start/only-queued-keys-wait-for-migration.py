#!/usr/bin/env python3
"""The operators of a healthy pool upgrade from v0.2.0 one at a time. Two newcomers hold only a key in the activation queue,
which then becomes active.

--control: they upgrade to v0.3.0 ($SPLITKEY_V030_BIN).
"""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    w.admit(OLD, SECOND[:2])
    active = w.create(OLD, FIRST)
    deposit, files = w.deposit, []
    w.deposit = files.append
    queued = set(w.create(OLD, FIRST[:2] + SECOND[:2], 1)) - set(active)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.await_votes(active)
    for name in SECOND[:2] + FIRST:
        w.stop([name])
        w.start(PREVIOUS if CONTROL else NEW, [name])
        w.wait_epochs(2)
    deposit(*files)  # stands for the end of the chain's queue
    w.wait_epochs(12)
    attests = queued <= w.voted_after(0)
    say("the key attests:", attests)
    say(w.status("erin"))
    return int(not attests)


main(check)
