#!/usr/bin/env python3
"""The migration leaves out an import that v0.2.0 has since refreshed. The owner imports the keys again, as the changelog says,
at the same members. Exits 1 if the keys then cannot sign, move, be imported again or be stopped.

--control: the second import names other members.
"""
from leftout import *


def check(w):
    keys = migrate_without_import(w, refresh=True)
    again = w.importing("keys", FIRST if CONTROL else SECOND)
    say(w.pool(NEW, *again, must=False).stdout)
    if attest(w, keys, 7):
        return w.verdict(1)
    stop = ["stop", *again[1:again.index("--no-history")], "--export", "stopped.json", "--yes"]
    for command in w.importing("keys", FIRST), ["move", *keys, "--to", ",".join(FIRST)], stop, ["exit", *keys, "--yes"]:
        say((r := w.pool(NEW, *command, must=False)).stdout)
        if r.returncode == 0 and (command[0] in ("stop", "exit") or attest(w, keys, 7)):
            return 0
    return 1


main(check)
