#!/usr/bin/env python3
"""`pool stop` takes one of two validators out, beside `pool serve`. The pool signs for it until four epochs after the stop's block.
The history must count each vote that the pool has made. --control stops nothing."""
from lib import *


def check(w):
    w.found(4)
    made = w.create(1)
    file, key = shared_key(w)
    must(w.pool("import", file, *KEYSTORE, "--no-history", guardian=True))
    need(w.start_server() and w.attest(made + [key], 120), "the keys never voted")
    first = w.epoch() + 1
    w.await_epoch(first + 3)
    if not CONTROL:
        must(w.pool("stop", file, *KEYSTORE, "--export", "history.json", "--yes", guardian=True))
        print("the stop's switch is in epoch", w.pool("log")["doc"]["entries"][-1]["epoch"])
    last = w.epoch()
    w.await_epoch(last + 4)
    shown = {e["epoch"]: e["votes"]["included"] for e in w.api("/v1/history")["doc"] if "votes" in e and first <= e["epoch"] <= last}
    need(shown, "the history is empty")
    wrong = {epoch: (count, w.votes(epoch)) for epoch, count in shown.items() if count < w.votes(epoch)}
    print("epoch: (votes in the history, votes that the pool has sent)", wrong)
    return wrong


script(check, slot=1, slots_per_epoch=3)
