#!/usr/bin/env python3
"""A restored pool has migrated with v0.3.1, or with `--stopped none` (--new). Its guardian then names the stopped keys.
If the command succeeds, their next pool goes on, as the manual says. Exits 1 if the chain slashes.

--control: the keys are named in the first migration.
"""
from lib import *


def check(w):
    keys = stop_after_images(w)
    give_to_heir(w, keys)
    w.stop(SECOND)
    if CONTROL or "--new" in sys.argv:
        start_late(w, NEW, FIRST, ACCEPT)
        if not CONTROL:
            w.insist(NEW, "migrate", "--stopped", "none")
    else:
        w.start(LAST, FIRST)
        w.insist(LAST, "migrate")
        w.wait_epochs(2)
        w.stop(FIRST)
        start_late(w, NEW, FIRST)
    if order(w, NEW, "migrate", *(f"--stopped={key}" for key in keys)).returncode == 0:
        w.start(OLD, SECOND)
    ask(w, NEW, "status")
    return w.verdict(8)


main(check)
