#!/usr/bin/env python3
"""v0.3.0's migration has revived a hot key that v0.2.0 had revoked. The pool upgrades, and runs `pool migrate` once more, as
the changelog says. The bug shows if the command says that it replaces the hot key, and the thief's key still works.

--control: the first migration is made by the new release.
"""
from slashlib import *


def check(w):
    first = NEW if CONTROL else V030
    w.found(OLD, FIRST)
    w.create(OLD, FIRST, 1)
    w.take_images(OLD, FIRST)
    w.copy("pool", "second")
    shutil.copy(w.path("pool-guardian.vault"), w.path("second-guardian.vault"))
    w.pool(OLD, "hot-key", dir="second")
    w.copy("pool", "thief")
    w.stop(FIRST)
    w.restore(FIRST)
    w.start(first, FIRST)
    w.pool(first, "payer", guardian=False)
    w.pool(first, "deploy", guardian=False)
    w.insist(first, "migrate")
    w.upgrade(FIRST)
    w.wait_epochs(1)
    said = w.insist(NEW, "migrate").stdout
    thief = w.pool(NEW, "resume", dir="thief", guardian=False, must=False)
    say(said, thief.stdout)
    return int("replaces the hot key" in said and thief.returncode == 0)


main(check)
