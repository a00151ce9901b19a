#!/usr/bin/env python3
"""A top-up names a validator that another file has already with that amount. It must fail with the code `conflict`.
--control names another validator, and must succeed."""
from lib import *


def check(w):
    w.found(4)
    keys = w.create(3)
    must(w.pool("top-up", *keys[:2], "--amount", 2, guardian=True))
    result = show(w.pool("top-up", *keys[2 if CONTROL else 1:], "--amount", 2, guardian=True))
    print("the code:", result["error"])
    return result["error"] != (None if CONTROL else "conflict")


script(check, slot=1)
