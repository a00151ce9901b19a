#!/usr/bin/env python3
"""`pool stop` "releases each key's claim, so that another pool can import it". Four operators serve both pools.
Control: the second pool has four other operators."""
from lib import *


def test():
    w = World()
    first = w.found(1)
    second = [w.operator(name) for name in ("erin", "frank", "grace", "heidi")] if CONTROL else first
    w.define(second, "second", "reef")
    for o in second:
        o.cli("serve", "second/definition.json", check=True)
        if CONTROL:
            o.up()
    run("devnet", "deposit", "--chain", w.url, keystore("keystore.json"), "--wait", check=True)
    key = "keystore.json", "--keystore-password-file", "password"
    pool("import", *key, "--no-history", signed=True, check=True)
    run("devnet", "validators", "--chain", w.url, "--wait", "150s", check=True)
    pool("stop", *key, "--export", "stopped.json", "--yes", signed=True, check=True)
    need(until(lambda: "all say that those shares are erased" in pool("status").stdout, 90, 2), "the shares are not erased")

    def imports(): return show(pool("import", *key, "--history", "stopped.json", folder="second", signed=True), 500).returncode == 0
    if imports():
        return False
    for o in first:
        o.cli("serve", "--stop", "tidewell", check=True)
        o.cli("restart", check=True)
    return not imports()


main(test)
