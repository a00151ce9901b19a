#!/usr/bin/env python3
"""A withdrawal's file waits for the multisig, and then the validator's exit is requested. Sent in that order, the chain ignores the
exit, so the command must refuse or warn. --control sends the withdrawal before the exit is asked for."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 20])
    [key] = w.create(1, "--compounding", "--amount", 100)
    withdrawal = w.pool("request", "withdraw", key, "--amount", 8)
    if CONTROL:
        w.send(withdrawal)
        w.await_epoch(w.epoch() + 2)
    r = w.show("request", "exit", key, "--json")
    if r.returncode or "WARNING" in r.stderr:
        return None
    w.send(withdrawal), w.send(json.loads(r.stdout))
    w.await_epoch(w.epoch() + 8)
    if w.validator(key)["status"] == "active_ongoing":
        return "both files were written with exit 0 and sent in order, and the validator has not exited"


main(test)
