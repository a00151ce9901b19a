#!/usr/bin/env python3
"""Restored witnesses migrate a pool without an import of v0.2.0. Then the holders' nodes go down.
The owner imports the silent keys into the same pool again, and only the holders' beacon node comes back.

--control: the images are from after the import, so the migration keeps it.
--queued: no node is down, and the keys become active only after the second import.
"""
from lib import *

QUEUED = "--queued" in sys.argv


def check(w):
    def take_images():
        w.take_images(OLD, FIRST)
        w.machine = ["pool", "home"] + [os.path.basename(f) for f in glob.glob(w.path("pool-guardian.vault*"))]
        for name in w.machine:
            w.copy(name, name + ".image")
    w.found(OLD, FIRST)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    keys = w.keystores("keys", 6)
    if not CONTROL:
        take_images()
    w.admit(OLD, SECOND)
    others = w.create(OLD, SECOND, 1) if QUEUED else []
    w.insist(OLD, *w.importing("keys", SECOND))
    if CONTROL:
        take_images()
    if not QUEUED:
        w.deposit(*keys)
    w.await_votes(others or keys)
    node, execution = Node(w), Node(w)
    w.upgrade(SECOND, "--beacon", node.url, "--execution", execution.url)
    w.await_votes(others or keys, w.epoch() + 1)
    each(lambda name: w.run(NEW, "splitkey", "restart", "--dir", name), SECOND)  # their pass then needs no listed peers
    if not CONTROL:
        os.remove(w.path("pool-guardian.vault.dealt-imports.json"))  # the image of that machine lacks it
    w.migrate_from_images()
    w.wait_epochs(5)
    say(len(w.voted_after(w.epoch() - 2)), "keys attest after the migration")
    node.cut = execution.cut = not QUEUED
    again = w.pool(NEW, *w.importing("keys", FIRST), must=False)
    say(again.stdout)
    if QUEUED:
        w.deposit(*keys)
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since), 32)
    say(len(w.slashed()), "are slashed so far")
    node.cut = False
    w.wait_epochs(2)
    say(w.status("erin"))
    return w.verdict(5)


main(check)
