#!/usr/bin/env python3
"""An imported validator is registered as a source for Izar, and then stopped, so that its owner runs it elsewhere until the fork.
`pool exit --all` then ends its target. --control: the command names the target instead."""
from izarlib import *


def script(n):
    n.chain(70, "--withdrawal-epochs", 1)
    n.found(FOUR)
    target, = n.create(1)
    source = n.keystore("keystore.json")
    n.run("devnet", "deposit", "--chain", n.address, source, must=True)
    secret = ["keystore.json", "--keystore-password-file", "password", *G]
    n.pool("import", *secret, "--no-history", must=True)
    n.pool("izar", "create", target, "--leaves", 256, "--width", 1, *G, must=True)
    n.register()
    n.pool("stop", *secret, "--export", "history.json", "--yes", must=True)
    need("Izar" in n.pool("request", "exit", "--all", show=True).text, "`pool request exit` sees no source")
    r = n.pool("exit", target if CONTROL else "--all", "--yes", *G, show=True)
    need(n.epoch() < n.izar, "too slow for the fork")
    if "Izar" in r.text:
        return
    need(r.returncode == 0, "refused for another reason")
    n.pool("izar", "check", show=True)
    n.await_epoch(n.izar + 2)
    say([(a["status"], int(a["balance"]) // ETH, a["validator"]["withdrawable_epoch"]) for a in map(n.account, range(2))])
    if n.account(1)["status"] != "active_ongoing" and int(n.account(1)["balance"]) > ETH:
        return "`pool exit` did not warn, and the fork has exited the source with its stake"


main(script)
