#!/usr/bin/env python3
"""A developer's evidence for W1427. v0.3.0 drafts `revoke --all` before a second delegation, and `revoke KEY` after it.
Exits 1 if the two files have the same bytes."""
from lib import *


def check(w):
    w.found(4)
    os.mkdir(w.path("second")), [shutil.copy(w.path("pool", f), w.path("second")) for f in ("definition.json", "pool.yaml", "pool.vault")]
    first = must(w.pool("delegate", "--validators", 5, guardian=True))["key"]
    w.pool("revoke", "--all", "--draft", "all.json")
    must(w.pool("delegate", "--validators", 5, dir="second", guardian=True))
    w.pool("revoke", first, "--draft", "one.json")
    return open(w.path("all.json")).read() == open(w.path("one.json")).read()


script(check, slot=1, bin=V030)
