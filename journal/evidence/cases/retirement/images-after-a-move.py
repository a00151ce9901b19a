#!/usr/bin/env python3
"""This release migrates a pool, and moves its keys. Three former members then go back to images from before the migration,
of the release that the argument names. Exits 1 if the chain slashes.

--blind: their execution node is down. --alone: so is the fourth former member, and the images know nobody else.
"""
from lib import *


def check(w):
    release = next(r for r, name in NAMES.items() if name in sys.argv)
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST, 4)
    w.await_votes(keys)
    if release != OLD:
        w.stop(FIRST)
        w.start(release, FIRST, *[ACCEPT] * (release == NEW))
        attest(w, keys)
    w.take_images(release, FIRST)
    w.upgrade(FIRST, ACCEPT)
    w.migrate()
    w.admit(NEW, SECOND)
    w.move(NEW, keys, SECOND)
    w.stop(FIRST if "--alone" in sys.argv else FIRST[:3])
    w.restore(FIRST[:3])
    start_late(w, release, FIRST[:3], *["--execution", f"http://{HOST}:{free_port()}"] * ("--blind" in sys.argv))
    w.wait_epochs(4)
    show(w, release, "status", "--dir", "alice")
    return w.verdict(8)


main(check)
