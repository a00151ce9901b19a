#!/usr/bin/env python3
"""A delegated batch of one validator exchanges a dead member, which then comes back. v0.3.0 repeats `pool create --batch`.
The batch must still have one deposit. --control: the present programs repeat it."""
from lib import *

BATCH = "--batch", "order-17"


def check(w):
    deposits = lambda: {d["pubkey"] for f in glob.glob(w.path("pool/deposits/*/deposit_data.json")) for d in json.load(open(f))}
    member = strand(w, *BATCH)
    w.pool("create", *BATCH, "--timeout", "3s")
    print(must(w.pool("create", *BATCH)))
    need(len(deposits()) == 1, "no exchange")
    member.start(), time.sleep(3)
    print(show(w.pool("create", *BATCH, bin=BIN if CONTROL else V030))["doc"])
    print("deposits for", deposits())
    return len(deposits()) > 1


script(check, slot=1)
