#!/usr/bin/env python3
"""A delegated `pool create --batch` exchanges a dead member. It must succeed, and call its file new. --control: the member comes back."""
from lib import *

BATCH = "--batch", "order-17"


def check(w):
    member = strand(w, *BATCH)
    if CONTROL:
        member.start(), time.sleep(3)
    runs = [show(w.pool("create", *BATCH, "--timeout", "3s")) for _ in range(2)]
    print(files := [f for run in runs for f in run["doc"]["deposits"]])
    return not any(f["new"] for f in need(files, "no key was made")) or "may write none" in runs[0]["err"]


script(check, slot=1)
