#!/usr/bin/env python3
"""payer.vault is empty, as after a bad copy. Commands that need no payer must work as on v0.3.0. --control: the file is whole."""
from lib import *


def check(w):
    w.found(4)
    key, = w.create(1)
    need(w.attest([key], 60), "no votes")
    if not CONTROL:
        open(w.path("pool/payer.vault"), "w").close()
    commands = ("plan", "--validators", 1), ("request", "exit", key), ("resume", "--transactions", "t.json"), ("exit", "--all", "--yes", *GUARDIAN)
    runs = [show(w.pool(*command)) for command in commands]
    return any(run["code"] != 0 and "payer.vault" in run["err"] for run in runs)


script(check, slot=1)
