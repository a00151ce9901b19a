#!/usr/bin/env python3
"""On v0.2.0 a key is created at SECOND, and moved to THIRD. SECOND's machines are switched off. The witnesses and the pool's
machine go back to before the creation, create other keys, upgrade, and migrate. Then SECOND come back on this release, from
disk images from before the move, which are over ten epochs old. Exits 1 if the chain slashes a validator.

--control: the witnesses' images are from just after the creation, so the migration leaves out only the move.
--no-migration: the pool upgrades and does not migrate.
--no-fork: the restored witnesses decide nothing more on v0.2.0.
"""
from lib import *


def check(w):
    def take_images():
        w.take_images(OLD, FIRST)
        w.machine = ["pool", "home"] + [os.path.basename(f) for f in glob.glob(w.path("pool-guardian.vault*"))]
        for name in w.machine:
            w.copy(name, name + ".image")
    w.found(OLD, FIRST)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.admit(OLD, SECOND)
    if not CONTROL:
        take_images()
    keys = w.create(OLD, SECOND, 6)
    if CONTROL:
        take_images()
    w.await_votes(keys)
    w.take_images(OLD, SECOND)
    w.admit(OLD, THIRD)
    w.move(OLD, keys, THIRD)
    w.stop(SECOND)
    w.upgrade(THIRD)
    w.await_votes(keys, w.epoch() + 1)

    w.stop(FIRST)
    w.restore(FIRST + w.machine)
    if "--no-fork" not in sys.argv:
        w.start(OLD, FIRST)
        w.create(OLD, FIRST, 1)
        w.stop(FIRST)
    w.start(NEW, FIRST)
    def bring_back():
        w.restore(SECOND)
        node = Node(w)
        node.late = True
        w.start(NEW, SECOND, "--beacon", node.url)
    early = CONTROL  # the migration needs the members of each logged key
    if early:
        bring_back()
    if "--no-migration" not in sys.argv:
        say(w.insist(NEW, "migrate").stdout)
    w.wait_epochs(3)
    say(len(set(keys) & w.voted_after(w.epoch() - 2)), "of the keys attest")
    if not early:
        bring_back()
    w.wait_epochs(3)
    say(w.status("erin"))
    return w.verdict(8)


main(check)
