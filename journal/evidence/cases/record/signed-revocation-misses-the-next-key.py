#!/usr/bin/env python3
"""`pool revoke --all` is signed beforehand, as the manual says. The hot key is then rotated, and the work delegated again.
--control: the delegation is renewed with no rotation."""
from lib import *


def check(w):
    w.found(4)
    keys = w.create(1)
    delegate = lambda: must(w.pool("delegate", "--validators", 5, "--exits", 5, guardian=True))
    delegate()
    need(w.pool("revoke", "--all", "--draft", "revocation.json")["error"] == "needs_guardian", "no draft")
    must(w.pool("sign", "revocation.json", "--yes", guardian=True))
    if not CONTROL:
        must(w.pool("hot-key", guardian=True))
    delegate()
    applied = show(w.pool("apply", "revocation.json"))
    print("delegations left:", len(must(w.pool("delegations"))["delegations"]))
    exit = show(w.pool("exit", *keys, "--yes"))
    return applied["code"] == 0 and exit["code"] == 0


script(check, slot=1)
