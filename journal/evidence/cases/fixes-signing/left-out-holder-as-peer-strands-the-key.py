#!/usr/bin/env python3
"""On v0.2.0 keys move to SECOND. Restored witnesses migrate without that move, so SECOND stop, and the keys attest at FIRST.
The pool admits SECOND, and moves the keys to two of each. That is refused, with the advice to discard it.
Exits 1 if the keys then cast no vote, and no command brings them back.

--control: the newcomers are fresh operators. --create: no move. The pool creates another key at two of each.
"""
from leftout import *


def check(w):
    keys = w.move_after_images()
    w.migrate_from_images()
    w.await_votes(keys, w.epoch() + 2)
    if CONTROL:
        w.admit(NEW, THIRD)
    else:
        w.insist(NEW, "add", *(n + "/record.json" for n in SECOND))
    w.await_votes(keys)
    mixed = FIRST[:2] + (THIRD if CONTROL else SECOND)[:2]
    if "--create" in sys.argv:
        w.create(NEW, mixed, 1)
    else:
        say((r := w.pool(NEW, "move", *keys, "--to", ",".join(mixed), must=False)).stdout)
        if r.returncode:
            w.pool(NEW, "discard")
    w.wait_epochs(2)
    if attest(w, keys, 5):
        return w.verdict(1)
    say(w.status("alice"), w.pool(NEW, "status", guardian=False, must=False).stdout)
    for name in FIRST:
        w.vouch(name, "--despite-switch")
    for command in ["refresh", *keys], ["move", *keys, "--to", ",".join(SECOND)]:
        say((r := w.pool(NEW, *command, must=False)).stdout)
        if r.returncode == 0 and attest(w, keys, 6):
            return 0
    attest(w, keys, 2)
    say(w.pool(NEW, "exit", *keys, "--yes", must=False).stdout)
    return 1


main(check)
