#!/usr/bin/env python3
"""A delegated batch of five fails in part, for one member's dead execution node. The owner bars that member, and gives the rest up
with `pool discard`. A script then repeats the batch. --control: the owner discards first, and bars afterwards."""
from lib import *


def check(w):
    w.found(5)
    must(w.pool("delegate", "--validators", 20, guardian=True))
    must(w.pool("plan", "--validators", 5, "--batch", "order-17"))
    w.set_node("dave", "no_el")
    create = lambda: show(w.pool("create", "--batch", "order-17", "--timeout", "3s"))
    written = lambda: sum(len(json.load(open(file))) for file in glob.glob(w.path("pool/deposits/*/*.json")))
    need(create()["code"] == 1 and 0 < written() < 5, "the batch has not failed in part")
    for command in [("bar", "dave"), ("discard",)][::-1 if CONTROL else 1]:
        must(show(w.pool(*command, "--timeout", "3s", guardian=True)))
    before = written()
    create()
    print(before, "deposits after the discard, and", written(), "after the repeat")
    return written() > before


script(check, slot=1)
