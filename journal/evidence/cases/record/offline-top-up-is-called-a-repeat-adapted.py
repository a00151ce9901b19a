#!/usr/bin/env python3
"""A first top-up, by a draft, `pool sign` and `pool apply`. Its file must be called new. --control: the guardian is at hand."""
from lib import *


def check(w):
    w.found(4)
    keys = w.create(1, "--compounding")
    need(w.attest(keys, 120), "the validator does not attest")
    top_up = "top-up", *keys, "--amount", 8
    if not CONTROL:
        need(w.pool(*top_up, "--draft", "draft.json")["error"] == "needs_guardian", "no draft")
        must(w.pool("sign", "draft.json", "--yes", guardian=True))
    need(not glob.glob(w.path("pool/top-ups/*")), "a top-up was written before")
    files = must(show(w.pool(*top_up, guardian=True) if CONTROL else w.pool("apply", "draft.json")))["deposits"]
    print(files)
    again = must(show(w.pool(*top_up)))["deposits"]
    return not files[0]["new"] or again != [dict(files[0], new=False)]


script(check, slot=1)
