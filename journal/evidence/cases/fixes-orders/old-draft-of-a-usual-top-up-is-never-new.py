#!/usr/bin/env python3
"""One validator has had a top-up. v0.3.0 drafts the same amount for another, which is applied after the upgrade.
Some answer must call its file new. --control: the first top-up has another amount."""
from lib import *


def check(w):
    w.found(4)
    first, second = keys = w.create(2)
    need(w.attest(keys, 60), "no votes")
    must(w.pool("top-up", first, "--amount", 3 if CONTROL else 2, guardian=True))
    top_up = "top-up", second, "--amount", 2
    need(w.pool(*top_up, "--draft", "d.json")["error"] == "needs_guardian", "no draft")
    w.bin = BIN
    must(w.pool("sign", "d.json", "--yes", guardian=True))
    print(files := must(show(w.pool("apply", "d.json"))).get("deposits", []) + must(show(w.pool(*top_up)))["deposits"])
    return not any(f["new"] for f in need(files, "no file"))


script(check, slot=1, bin=V030)
