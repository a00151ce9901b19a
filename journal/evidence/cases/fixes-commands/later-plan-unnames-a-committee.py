#!/usr/bin/env python3
"""A delegated batch names its committee, and fails while Dave is down. The next batch is made without him. The owner then repeats
the first with the guardian at hand. --control: there is no second batch."""
from lib import *


def check(w):
    dave = w.found(5)[3]
    must(w.pool("delegate", "--validators", 20, guardian=True))
    plan = lambda: w.pool("plan", "--validators", 1, "--batch", "a", "--committee", "alice,bob,carol,dave")
    create = lambda batch, **options: show(w.pool("create", "--batch", batch, "--timeout", "3s", **options))
    must(plan())
    dave.kill()
    need(create("a")["code"] == 1, "the creation has not failed")
    if not CONTROL:
        must(w.pool("plan", "--validators", 1, "--batch", "b", "--leave-out", "dave"))
        create("b")
    create("a", guardian=True)
    members = must(plan())["validators"][0]["members"]
    print("batch a has the members", members)
    return members != [1, 2, 3, 4]


script(check, slot=1)
