#!/usr/bin/env python3
"""Gas is dear, so `pool hot-key` waits and is interrupted. `pool request exit --regardless` sends nothing and needs no gas, and is the
only exit under Izar. It must write its file, as in v0.4.0. --control has no `pool hot-key`."""
from lib import *


def test(w):
    w.found()
    [key] = w.create(1)
    node = Mempool(w)
    node.rush = True
    if not CONTROL:
        p = w.start("hot-key", "splitkey", "pool", "hot-key", "--dir", "pool", "--execution", node.url, *GUARDIAN)
        until("the transaction", lambda: node.waiting)
        time.sleep(1)
        w.stop(p, signal.SIGINT)
    urgent = ["--regardless"] * ("regardless" in w.run("splitkey", "pool", "request", "exit", "--help").stdout)
    w.show("request", "exit", key, *urgent, "--execution", node.url)
    if not glob.glob(w.path("pool/requests/exit-*/transactions.json")):
        return "the exit is not written while the notice waits for a block"


main(test)
