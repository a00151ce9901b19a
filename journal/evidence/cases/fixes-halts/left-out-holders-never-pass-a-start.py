#!/usr/bin/env python3
"""The migration leaves out an import. The owner imports the keys again, as the changelog says, at the same members, and the
pool creates a new key there too. Both commands succeed. Exits 1 if none of those keys attests.

--control: both commands name other members.
"""
from leftout import *


def check(w):
    keys = migrate_without_import(w)
    members = FIRST if CONTROL else SECOND
    w.pool(NEW, *w.importing("keys", members))
    keys += w.create(NEW, members, 1)
    if attest(w, keys, 12):
        return w.verdict(1)
    say(len(w.voted_after(w.epoch() - 3)), "of", len(keys), "keys attest\n" + w.status("erin"))
    for name in SECOND:
        w.vouch(name, "--despite-switch")
    if attest(w, keys, 5):
        say("all four reboot")
        w.upgrade(SECOND)
        attest(w, keys, 8)
    return 1


main(check)
