#!/usr/bin/env python3
"""The owner begins `pool stop` for an imported key, ends it with Ctrl-C, and runs `pool exit --all` with a delegated key. While that
waits for finality, a reorg drops the stop. The exit must not succeed while the pool keeps an active validator. --control has no reorg."""
from lib import *


def check(w):
    w.found(4)
    made = w.create(1)
    file, key = shared_key(w)
    must(w.pool("import", file, *KEYSTORE, "--no-history", guardian=True))
    must(w.pool("delegate", "--exits", 10, "--exit-any", guardian=True))
    need(w.attest(made + [key], 120), "the keys never voted")
    w.pool("stop", file, *KEYSTORE, "--export", "history.json", "--yes", guardian=True, meddle=at_block(w, 2, lambda p: send(p, signal.SIGINT)))
    reorg = lambda _: CONTROL or print("reorg:", w.ledger(reorg=100, drop=True))
    result = show(w.pool("exit", "--all", "--yes", meddle=at_block(w, 1, reorg)))
    print(result["doc"])
    await_final(w)
    staying = [k for k, v in w.status().items() if w.on_chain()[k]["status"] == "active_ongoing"]
    print("the pool's validators that stay active:", staying)
    return result["code"] == 0 and staying


script(check, slot=1, slots_per_epoch=5, reorgs=True)
