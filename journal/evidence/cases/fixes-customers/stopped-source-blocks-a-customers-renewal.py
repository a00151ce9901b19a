#!/usr/bin/env python3
"""All three validators are one customer's. A source for Izar is stopped, and its target is then renewed, as the guide says.
--control: no validator has a customer."""
from izarlib import *


def script(n):
    whose = [] if CONTROL else ["--customer", "acme"]
    n.chain(130, "--withdrawal-epochs", 1)
    n.found(FOUR)
    old, = n.create(1, *whose)
    source = n.keystore("keystore.json")
    n.run("devnet", "deposit", "--chain", n.address, source, must=True)
    secret = ["keystore.json", "--keystore-password-file", "password", *G]
    n.pool("import", *secret, "--no-history", *whose, must=True)
    n.pool("izar", "create", old, "--leaves", 256, "--width", 1, *G, must=True)
    n.register()
    new, = n.create(1, "--compounding", *whose)
    n.pool("izar", "create", new, "--leaves", 256, "--width", 1, *G, must=True)
    n.register()
    n.pool("stop", *secret, "--export", "history.json", "--yes", must=True)
    if n.pool("request", "consolidate", old, "--into", new, show=True).returncode == 0:
        return
    n.pool("izar", "register", show=True)
    n.pool("izar", "check", show=True)
    r = n.pool("request", "consolidate", old, "--into", new, show=True)
    need(n.epoch() < n.izar - 4, "too slow for the fork")
    if "customer" in r.text:
        return "the renewal is refused for another customer, although there is only one, and its advice changes nothing"


main(script)
