#!/usr/bin/env python3
"""The witnesses upgrade and the pool migrates, while three other operators still run v0.2.0. The control does not migrate."""
from lib import *


def scenario(w):
    late = ["erin", "frank", "grace"]
    w.old_pool(late)
    keys = w.create(2, ["alice"] + late)
    w.step_2()
    w.upgrade(*FOUNDERS)
    if not CONTROL:
        w.migrate()
    w.must_attest(keys)
    return "not answer" in w.pool(NEW, "status", must=False)[1]


main(scenario)
