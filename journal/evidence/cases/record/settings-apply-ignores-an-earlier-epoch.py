#!/usr/bin/env python3
"""A file of fee recipients is applied for a distant epoch, and then again for a near one. --control: only for the near one."""
from lib import *

NEW = "0x" + "33" * 20


def check(w):
    w.found(4)
    keys = w.create(2)
    need(w.attest(keys, 120), "the validators do not attest")
    open(w.path("settings.csv"), "w").write("pubkey,fee_recipient\n" + "".join(f"{key},{NEW}\n" for key in keys))
    apply = lambda epoch: show(w.pool("settings", "apply", "settings.csv", "--yes", "--from-epoch", epoch, guardian=True))
    if not CONTROL:
        must(apply(w.epoch() + 6750))
    applied = apply(first := w.epoch() + 7)
    print(applied["doc"])
    w.await_epoch(first + 6)
    paid = need([p["fee_recipient"] for p in w.ask("/lab/books", [first, first + 2])["proposals"] if p["source"]], "no block")
    print(f"the blocks from epoch {first} on paid {[address[:6] for address in paid]}")
    return applied["code"] == 0 and set(paid) != {NEW}


script(check)
