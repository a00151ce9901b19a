#!/usr/bin/env python3
"""An interrupted `pool hot-key` waits for its block. An unrelated command with --transactions cancels it, and must say so.
--control: the same command without --transactions, with nothing to change."""
from mempool import *


def test(w):
    w.found(run=False)
    node = Mempool(w)
    first = w.pool("hot-key", *GUARDIAN, "--execution", node.url)
    until(lambda: need(first.running(), first) or node.waiting, "the transaction")
    say(first.kill(signal.SIGINT).wait().err)
    before = node.waiting
    flags = ("--fee-recipient", FEES) if CONTROL else ("--graffiti", "x", "--transactions", "t.json")
    second = w.pool("policy", *flags, *GUARDIAN, "--execution", node.url)
    until(lambda: node.waiting != before or not second.running(), "the second command")
    cancelled = node.waiting != before
    node.release()
    say("cancelled:", cancelled, second.wait().err)
    w.blocks(2)
    say("the log:", [e["summary"] for e in w.pool("log").ok()["entries"]])
    return cancelled and "cancelled" not in (second.out + second.err).lower()


main(test)
