#!/usr/bin/env python3
"""A pool of v0.3.1 upgrades its operators, and runs `pool upgrade`. A reorg of three blocks drops the command's last record.
If the command succeeds, v0.3.1 must be shut out of the log. --control has no reorg."""
from lib import *


def check(w):
    operators = w.found(4)
    w.bin = BIN
    for o in operators:
        o.stop()
        o.bin = BIN
        need(o.start(), o.name + " did not start")

    def reorg(process):
        block = w.block()
        until(lambda: w.block() > block + 1, 10, 0.05)  # the command has seen that block by now
        CONTROL or print("reorg:", w.ledger(reorg=3, drop=True))
    result = show(w.pool("upgrade", guardian=True, meddle=at_block(w, 3, reorg)))
    need(result["meddled"], "the command sent no third transaction"), time.sleep(5), await_final(w)
    status = w.pool("status", "--read-only")["doc"]
    print([e["summary"] for e in w.pool("log")["doc"]["entries"]], status["log"].get("admits_old_readers"), [f["cause"] for f in status["findings"]])
    return result["code"] == 0 and status["log"].get("admits_old_readers")


script(check, slot=1, slots_per_epoch=4, reorgs=True, bin=V031)
