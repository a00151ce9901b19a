#!/usr/bin/env python3
"""On v0.2.0 created keys move to SECOND. Restored witnesses migrate without that move, so the keys are back with FIRST.
The pool admits SECOND and repeats the move. Exits 1 if the handover never comes, and no command undoes the move.

--control: the repeated move names four fresh operators. --refresh: v0.2.0 also refreshes the keys at SECOND.
"""
from leftout import *


def check(w):
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST, 3)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.await_votes(keys)
    w.take_images(OLD, FIRST)
    w.machine = ["pool", "home"] + [os.path.basename(f) for f in glob.glob(w.path("pool-guardian.vault*"))]
    for name in w.machine:
        w.copy(name, name + ".image")
    w.admit(OLD, SECOND)
    w.move(OLD, keys, SECOND)
    if "--refresh" in sys.argv:
        w.insist(OLD, "refresh", *keys)
        w.wait_epochs(5)
    w.upgrade(SECOND)
    w.await_votes(keys, w.epoch() + 1)
    w.migrate_from_images()
    w.await_votes(keys, w.epoch() + 3)
    if CONTROL:
        w.admit(NEW, THIRD)
    else:
        w.insist(NEW, "add", *(n + "/record.json" for n in SECOND))
    forth, back = (["move", *keys, "--to", ",".join(to)] for to in (THIRD if CONTROL else SECOND, FIRST))
    for _ in range(3):
        say((r := w.pool(NEW, *forth, must=False)).stdout)
        w.wait_epochs(4)
        if r.returncode == 0:
            return int(not attest(w, keys))
    say(w.pool(NEW, "status", guardian=False, must=False).stdout, w.status("erin"))
    for name in SECOND:
        w.vouch(name, "--despite-switch")
    w.wait_epochs(3)
    for command in forth, ["discard"], back:
        say((r := w.pool(NEW, *command, must=False)).stdout)
        if r.returncode == 0 and command[0] == "move":
            return int(not attest(w, keys))
    say("two of the former members reboot")
    w.upgrade(FIRST[:2])
    w.wait_epochs(1)
    attest(w, keys, 6)
    say(w.pool(NEW, "exit", *keys, "--yes", must=False).stdout)
    return 1


main(check)
