#!/usr/bin/env python3
"""A reorg of one block moves the mandate of `pool refresh` to the next block. The bug shows if the command says that the
mandate is withdrawn or dropped, and `pool resume` then carries it out with no guardian.

--control: no reorg.
"""
from reorgs import *


def check(w):
    node = Reorgs(w, 6)
    w.found(NEW, FIRST, flags=("--execution", node.url))
    open(w.path("pool", "pool.yaml"), "w").write(f"beacon: {w.url}\nexecution: {node.url}\n")
    keys = w.create(NEW, FIRST, 2)
    w.await_votes(keys)
    for _ in range(1 if CONTROL else 4):  # the reorg must come while the members deal
        node.on_send = lambda: (node.doom(), setattr(node, "on_send", None))
        begun = w.log("alice").count("a resharing begins")
        open(w.path("refresh.log"), "w")
        command = w.begin_pool(NEW, "refresh", "refresh", "--all")
        while w.log("alice").count("a resharing begins") == begun and command.poll() is None:
            time.sleep(0.003)
        if not CONTROL:
            node.reorg(drop=False)
        code = command.wait(120)
        say(f"pool refresh exits {code}:\n" + w.log("refresh"))
        if code:
            r = w.pool(NEW, "resume", guardian=False)
            say(r.stdout)
            return int("a reorg has dropped it" in w.log("refresh") and "2 validators" in r.stdout)
        w.wait_epochs(2)
    return 0


main(check)
