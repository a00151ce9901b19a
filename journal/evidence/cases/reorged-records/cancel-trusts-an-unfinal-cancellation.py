#!/usr/bin/env python3
"""Two mandates wait for the delay. `pool cancel FIRST` is ended with Ctrl-C once a block has it, and the owner runs `pool cancel --all`.
A reorg then drops both cancellations. The command must not succeed while a mandate waits. --control has no reorg."""
from lib import *


def check(w):
    w.found(4)
    must(w.pool("delay", "2h", guardian=True))
    for digit in "34":
        must(w.pool("withdrawal-address", "0x" + digit * 40, guardian=True))
    waiting = lambda: [m["id"] for m in w.pool("status", "--read-only")["doc"]["log"].get("waiting") or ()]
    ids = waiting()
    need(len(ids) == 2, "two mandates must wait")
    show(w.pool("cancel", ids[0], guardian=True, meddle=at_block(w, 1, lambda p: send(p, signal.SIGINT))))
    reorg = lambda _: CONTROL or print("reorg:", w.ledger(reorg=100, drop=True))
    result = show(w.pool("cancel", *(ids if "--ids" in sys.argv else ["--all"]), guardian=True, meddle=at_block(w, 1, reorg)))
    await_final(w)
    print("before:", ids, "waiting now:", left := waiting(), "the command's JSON:", result["doc"])
    return result["code"] == 0 and left


script(check, slot=1, slots_per_epoch=6, reorgs=True)
