#!/usr/bin/env python3
"""Two folders have delegated keys. v0.3.0 drafts the revocation of one, which is applied after the upgrade. --control: the present programs draft it."""
from lib import *


def check(w):
    w.found(4)
    os.mkdir(w.path("second")), [shutil.copy(w.path("pool", f), w.path("second")) for f in ("definition.json", "pool.yaml", "pool.vault")]
    keys = [must(w.pool("delegate", "--validators", 5, dir=dir, guardian=True))["key"] for dir in ("pool", "second")]
    need(w.pool("revoke", keys[1], "--draft", "d.json", bin=BIN if CONTROL else V030)["error"] == "needs_guardian", "no draft")
    must(w.pool("sign", "d.json", "--yes", guardian=True))
    w.bin = BIN
    codes = [show(w.pool("apply", "d.json"))["code"] for _ in range(2)]
    print(must(w.pool("delegations")))
    return any(codes)


script(check, slot=1, bin=V030)
