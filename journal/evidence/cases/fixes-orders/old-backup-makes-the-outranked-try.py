#!/usr/bin/env python3
"""A developer's variant of old-program-makes-the-outranked-try: v0.3.0 repeats the batch in a copy of the folder from before
the exchange. --control: the present programs repeat it."""
from lib import *

BATCH = "--batch", "order-17"


def check(w):
    deposits = lambda: {d["pubkey"] for f in glob.glob(w.path("*/deposits/*/*.json")) for d in json.load(open(f)) if "pubkey" in d}
    member = strand(w, *BATCH)
    shutil.copytree(w.path("pool"), w.path("backup"))
    w.pool("create", *BATCH, "--timeout", "3s")
    must(w.pool("create", *BATCH))
    need(len(deposits()) == 1, "no exchange")
    member.start(), time.sleep(3)
    show(w.pool("create", *BATCH, dir="backup", bin=BIN if CONTROL else V030))
    must(show(w.pool("create", *BATCH)))
    print("deposits for", deposits())
    return len(deposits()) > 1


script(check, slot=1)
