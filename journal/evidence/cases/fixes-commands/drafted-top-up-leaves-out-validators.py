#!/usr/bin/env python3
"""One validator got a top-up, whose file was sent and moved away, as the command advises. An offline guardian then tops up
both validators by that amount. --control: the guardian is at hand."""
from lib import *


def check(w):
    w.found(4)
    keys = w.create(2, "--compounding")
    need(w.attest(keys, 120), "the validators do not attest")
    first = w.path(must(w.pool("top-up", keys[0], "--amount", 8, guardian=True))["deposits"][0]["file"])
    w.deposit(json.load(open(first)))
    os.rename(first, w.path("sent.json"))
    top_up = "top-up", *keys, "--amount", 8
    if not CONTROL:
        need(show(w.pool(*top_up, "--draft", "draft.json"))["error"] == "needs_guardian", "no draft")
        must(w.pool("sign", "draft.json", "--yes", guardian=True))
        print(must(show(w.pool("apply", "draft.json"))))
    show(w.pool(*top_up, guardian=CONTROL))
    written = ["0x" + d["pubkey"] for file in glob.glob(w.path("pool/top-ups/*/*.json")) for d in json.load(open(file))]
    print(len(written), "of 2 deposits are written")
    return sorted(written) != sorted(keys)


script(check, slot=1)
