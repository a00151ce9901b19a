#!/usr/bin/env python3
"""v0.3.0 drafts a top-up, which is signed and applied after the upgrade. Some answer must call its file new. --control: the present programs draft it."""
from lib import *


def check(w):
    w.found(4)
    key, = w.create(1)
    need(w.attest([key], 60), "no votes")
    top_up = "top-up", key, "--amount", 2
    need(w.pool(*top_up, "--draft", "d.json", bin=BIN if CONTROL else V030)["error"] == "needs_guardian", "no draft")
    w.bin = BIN
    must(w.pool("sign", "d.json", "--yes", guardian=True))
    print(files := must(show(w.pool("apply", "d.json")))["deposits"] + must(show(w.pool(*top_up)))["deposits"])
    return not any(f["new"] for f in need(files, "no file"))


script(check, slot=1, bin=V030)
