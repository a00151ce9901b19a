#!/usr/bin/env python3
"""old-operator.py new|upgrade: what an operator of v0.3.1 ($SPLITKEY_OLD_BIN) meets. It prints, and judges only slashing.

new: in a pool that this release has made. upgrade: while a fleet upgrades one by one, and around `pool upgrade`.
"""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
from lib import *


def show(w, release, *args, **more):
    r = w.run(release, "splitkey", *args, must=False, **more)
    say("old" if release == OLD else "new", "$ splitkey", *args[:4], f"(exit {r.returncode})\n" + r.stdout[-1500:])
    return r


def pool(w, *args): return show(w, NEW, "pool", *args, "--dir", "pool", *([] if args[0] in ("status", "plan") else w.guardian("pool")))


def voters(w, what):
    w.wait_epochs(1)
    e = w.epoch()
    w.wait_epochs(1)
    say(f"{what}: {len(w.voted_after(e - 1))} keys vote")


def new(w):
    w.found(NEW, FIRST)
    keys = w.create(NEW, FIRST)
    w.init(OLD, ["erin"])
    show(w, OLD, "serve", "--dir", "erin", "pool/definition.json")
    pool(w, "add", "erin/record.json")
    pool(w, "status")
    w.await_votes(keys)
    w.stop(["dave"])
    w.spawn(OLD, "dave-old", "splitkey", "run", "--dir", "dave")
    time.sleep(5)
    say("dave goes back to v0.3.1:\n" + w.log("dave-old")[-1200:])
    return w.verdict(0)


def upgrade(w):
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST)
    w.await_votes(keys)
    for n in FIRST:
        w.upgrade([n])
        voters(w, n + " has upgraded")
        if n == "carol":
            pool(w, "upgrade")
    w.init(OLD, ["erin"]), w.serve(OLD, ["erin"]), w.start(OLD, ["erin"])
    pool(w, "delay", "70s")
    pool(w, "add", "erin/record.json")
    pool(w, "upgrade")  # while erin's admission waits
    time.sleep(75)
    pool(w, "resume")
    pool(w, "upgrade")
    voters(w, "after the upgrade")
    pool(w, "status")
    show(w, OLD, "status", "--dir", "erin")
    pool(w, "move", keys[0], "--to", "alice,bob,carol,erin")
    w.stop(FIRST), w.start(NEW, FIRST)
    voters(w, "all have restarted")
    return w.verdict(0)


main(dict(new=new, upgrade=upgrade)[sys.argv[1]], slot=2, slots=2)
