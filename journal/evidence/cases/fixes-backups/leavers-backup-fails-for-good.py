#!/usr/bin/env python3
"""Alice backs up to one file after each change, as her status asks. Two of her keys move away, one after the other,
and she then gets a new one. No fault. --control: those two keys are refreshed instead."""
from lib import *


def script(n):
    names = FOUR + ["erin"]
    back_up = lambda: n.cli("alice", "backup", "alice.backup", "--json", show=True)
    n.chain(0)
    n.found(names)
    keys = n.create(3, "--committee", ",".join(FOUR))
    back_up()
    for count, key in enumerate(keys[:2]):
        n.pool(*(["refresh", key] if CONTROL else ["move", key, "--to", ",".join(names[1:])]), *G, must=True)
        need(within(90, lambda: open("alice.log").read().count("erased the shares") > count), "no erasure")
        n.await_epoch(n.epoch() + 3)
        back_up()
    n.create(1, "--committee", ",".join(FOUR), wait=False)
    n.pool("status", must=True)
    codes = [back_up().returncode for _ in range(2)]
    say(glob.glob("alice.backup*"), "; alice's concerns:", n.concerns("alice"))
    if all(codes):
        return "in a healthy pool each backup fails, and alice.backup lacks the new share"


main(script)
