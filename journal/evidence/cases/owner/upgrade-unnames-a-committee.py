#!/usr/bin/env python3
"""v0.3.0 plans a batch with --committee. After the upgrade one member is down, and the repeat of `pool create` must not exchange it.
--leave-out: the plan leaves Erin out instead. --control: the present programs make the plan."""
from lib import *


def check(w):
    dave = w.found(5)[3]
    choice = ("--leave-out", "erin") if "--leave-out" in sys.argv else ("--committee", "alice,bob,carol,dave")
    plan, create = ("plan", "--validators", 2, "--batch", "b", *choice), ("create", "--batch", "b", "--timeout", "4s")
    must(w.pool(*plan, bin=BIN if CONTROL else V030))
    w.bin = BIN
    dave.kill()
    for _ in range(2):
        show(w.pool(*plan)), show(w.pool(*create, guardian=True))
    members = [v["members"] for v in must(w.pool(*plan))["validators"] if v["pubkey"]]
    print("The members of the batch's keys, where 5 is erin:", members)
    return any(5 in m for m in members)


script(check, slot=1, bin=V030)
