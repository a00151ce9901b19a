#!/usr/bin/env python3
"""One member goes back to v0.3.0 ($SPLITKEY_V030_BIN) and to its folder from before the upgrade. Another stops. The
committee signs on, until the worker of a third stalls for 4 s.

--control: the first member runs that folder on the new release.
"""
from oldlib import *


def check(w):
    w.found(PREVIOUS, FIRST)
    keys = w.create(PREVIOUS, FIRST)
    w.await_votes(keys)
    w.stop(FIRST)
    w.copy("bob", "bob.image")
    w.start(NEW, FIRST)
    w.await_votes(keys)
    w.stop(["bob"])
    w.restore(["bob"])
    w.start(NEW if CONTROL else PREVIOUS, ["bob"])
    w.wait_epochs(3)
    w.stop(["dave"])
    w.await_votes(keys)
    os.kill(w.worker("alice"), signal.SIGSTOP)
    time.sleep(4)
    os.kill(w.worker("alice"), signal.SIGCONT)
    first = w.epoch() + 2
    w.wait_epochs(10)
    say(w.status("alice"))
    return int(bool(missed(w, first, first + 8)["attestation"]))


main(check)
