#!/usr/bin/env python3
"""v0.3.0 leaves a batch at one of five validators, beside a dead member. After the upgrade, the guardian's repeat must exchange that member.
--replace: the owner runs `pool replace` first, which works. --control: the present programs begin the batch."""
from lib import *


def check(w):
    operators = w.found(5)
    first = dict(bin=BIN if CONTROL else V030)
    plan, create = ("plan", "--validators", 5, "--batch", "a"), ("create", "--batch", "a", "--timeout", "4s")
    must(w.pool(*plan, **first)), operators.pop(3).kill()
    need(show(w.pool(*create, guardian=True, **first))["code"] == 1, "the batch was made without dave")
    w.bin = BIN
    for o in operators:
        o.stop()
        o.bin = BIN
        need(o.start(), o.name + " did not start")
    time.sleep(4)
    show(w.pool(*create, guardian=True)) if "--replace" not in sys.argv else must(show(w.pool("replace", "dave", guardian=True)))
    show(w.pool(*plan))
    made = show(w.pool(*create, guardian=True))
    print(made["error"], len(made["doc"].get("validators") or []), "of 5 validators")
    return made["code"] != 0


script(check, slot=1, bin=V030)
