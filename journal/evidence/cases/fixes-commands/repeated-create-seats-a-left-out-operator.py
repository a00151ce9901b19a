#!/usr/bin/env python3
"""A plan leaves Erin out. Dave is down while `pool create` runs and is repeated, and then returns.
--control: he returns before the repeat."""
from lib import *


def check(w):
    dave = w.found(5)[3]
    must(w.pool("plan", "--validators", 2, "--leave-out", "erin"))
    dave.kill()
    create = lambda: show(w.pool("create", "--timeout", "3s", guardian=True))
    need(create()["code"] == 1, "the creation has not failed")
    if not CONTROL:
        create()
    need(dave.start(), "dave did not start")
    need(until(lambda: create()["code"] == 0, 60, 2), "the validators are not made")
    validators = list(w.status().values())
    need(len(validators) == 2, "the status lacks validators")
    print([v["members"] for v in validators])
    return any(m["id"] == 5 for v in validators for m in v["members"])


script(check, slot=1)
