#!/usr/bin/env python3
"""Healthy use, with two of five operators on v0.3.0 (--control: none): create, import, refresh, move, stop, with backups between."""
from lib import *


def script(n):
    names, old, failed = FOUR + ["erin"], () if CONTROL else FOUR[:2], []

    def do(*args):
        if n.pool(*args, *G, show=True).returncode:
            failed.append(args[0])

    def back_up(when):
        for name in names:
            r = n.cli(name, "backup", name + ".backup", bin=RELEASED if name in old else BIN)
            if r.returncode:
                say(name, r.text), failed.append(f"{name}'s backup {when}")
    n.chain(0)
    n.found(names, released=old)
    back_up("at first")
    keys = n.create(4)
    back_up("after create")
    key, whole = n.keystore("keystore.json"), ("keystore.json", "--keystore-password-file", "password")
    n.run("devnet", "deposit", "--chain", n.address, key, must=True)
    do("import", *whole, "--no-history", "--committee", ",".join(FOUR))
    back_up("after import")
    if not n.votes(key, 60):
        failed.append("the import's votes")
    do("refresh", "--all"), back_up("just after refresh"), n.await_epoch(n.epoch() + 10), back_up("after refresh")
    do("move", key, *keys, "--to", ",".join(names[1:])), do("resume"), n.await_epoch(n.epoch() + 10), back_up("after move")
    do("stop", *whole, "--export", "stopped.json", "--yes"), n.await_epoch(n.epoch() + 10), back_up("after stop")
    n.pool("status", show=True)
    if not n.votes(keys[0]):
        failed.append("votes")
    return ", ".join(failed)


main(script)
