#!/usr/bin/env python3
"""A pool has a validator that a delegated key ordered. An old deposit file, which the store knows, is cut short. `pool request exit
--regardless`, the only exit under Izar, must still work, as in v0.4.0. --control leaves the file whole."""
from lib import *


def test(w):
    w.found()
    [key] = w.create(1)
    w.pool("delegate", "--validators", 1, "--exits", 0, *GUARDIAN)
    w.pool("plan", "--validators", 1), w.pool("create")
    if not CONTROL:
        os.truncate(w.path("pool/deposits/1/deposit_data.json"), 0)
    w.show("izar", "plan")
    if w.show("request", "exit", key, *["--regardless"] * ("regardless" in w.run("splitkey", "pool", "request", "exit", "--help").stdout)).returncode:
        return "the exit of a validator cannot be written, for a file that has nothing to do with it"


main(test)
