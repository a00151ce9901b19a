#!/usr/bin/env python3
"""An imported validator is registered as a source for Izar, and then stopped, so that its owner runs it elsewhere until the fork.
The pool renews the target, as the guide says. --control: the source is not stopped."""
from lib import *


def script(n):
    n.chain(100, "--withdrawal-epochs", 1)
    n.found(FOUR)
    old, = n.create(1)
    source = n.keystore("keystore.json")
    n.run("devnet", "deposit", "--chain", n.address, source, must=True)
    secret = ["keystore.json", "--keystore-password-file", "password", *G]
    n.pool("import", *secret, "--no-history", must=True)
    n.pool("izar", "create", old, "--leaves", 256, "--width", 1, *G, must=True)
    n.register()
    new, = n.create(1)
    n.pool("izar", "create", new, "--leaves", 256, "--width", 1, *G, must=True)
    n.register()
    n.send(n.pool("request", "compound", new, must=True))
    n.await_epoch(n.epoch() + 2)
    if not CONTROL:
        n.pool("stop", *secret, "--export", "history.json", "--yes", must=True, show=True)
    r = n.pool("request", "consolidate", old, "--into", new, show=True)
    need(n.epoch() < n.izar - 6, "too slow for the fork")
    if r.returncode:
        return
    n.send(r)
    n.await_epoch(n.izar - 2)
    check = n.pool("izar", "check", show=True)
    n.await_epoch(n.izar + 2)
    say([(a["status"], int(a["balance"]) // ETH, a["validator"]["withdrawable_epoch"]) for a in map(n.account, range(3))])
    if check.returncode == 0 and int(n.account(1)["balance"]) > ETH:
        return "no command warned, and the fork has exited the source with its stake"


main(script)
