#!/usr/bin/env python3
"""A delegated creation hangs on one member, and is interrupted. The guardian's copy of the folder discards it.
The first folder's `pool create` then runs again. --control: the creation is left to fail by itself."""
from lib import *


def check(w):
    dave = w.found(4)[3]
    shutil.copytree(w.path("pool"), w.path("second"))
    must(w.pool("delegate", "--validators", 20, guardian=True))
    must(w.pool("plan", "--validators", 2))
    sent = lambda: sum(s["kind"] == "transaction" for s in w.submitted())
    before = sent()

    def interrupt(process, did):
        until(lambda: sent() > before, 60, 0.02)
        send(dave.process, signal.SIGSTOP)
        time.sleep(3)
        if not CONTROL:
            send(process, signal.SIGINT)
    need(show(w.pool("create", "--timeout", "8s", meddle=interrupt))["code"] == 1, "the creation has not failed")
    need(must(show(w.pool("discard", "--timeout", "3s", dir="second", guardian=True)))["discarded"] == 2, "nothing was discarded")
    send(dave.process, signal.SIGCONT)
    w.await_epoch(w.epoch() + 3)
    show(w.pool("create"))
    written = sum(len(json.load(open(file))) for file in glob.glob(w.path("pool/deposits/*/*.json")))
    print(written, "deposits are written after the discard")
    return written


script(check, slot=1)
