#!/usr/bin/env python3
"""An imported key moves from dave to erin, and dave then stops serving that pool. The pool stops the key,
and a second pool imports it, with dave as a member. --control: dave goes on serving the first pool."""
from lib import *


def script(n):
    names, others = FOUR + ["erin"], FOUR[:3] + ["erin"]
    n.chain(0)
    n.found(names)
    second = ["--guardian", "reef.vault", *G[2:]]
    n.pool("init", "--name", "reef", "--beacon", n.beacon, "--delay", "2s", *second, "--fee-recipient", FEES, "--withdrawal-address", ADDRESS,
           *[name + "/record.json" for name in names], dir="reef", must=True)
    for name in names:
        n.cli(name, "serve", "reef/definition.json", must=True)
    key, whole, committee = n.keystore("keystore.json"), ("keystore.json", "--keystore-password-file", "password"), ("--committee", ",".join(FOUR))
    n.run("devnet", "deposit", "--chain", n.address, key, must=True)
    n.pool("import", *whole, "--no-history", *committee, *G, must=True)
    need(n.votes(key, 90), "the key does not attest")
    n.pool("move", key, "--to", ",".join(others), *G, must=True)
    need(within(60, lambda: "erased the shares" in open("dave.log").read()), "dave erases nothing")
    n.await_epoch(n.epoch() + 4)
    if not CONTROL:
        n.cli("dave", "serve", "--stop", "tidewell", must=True, show=True)
    n.pool("stop", *whole, "--export", "stopped.json", "--yes", *G, must=True, show=True)
    need(within(90, lambda: "all say that those shares are erased" in n.pool("status").stdout, 2), "the shares are not erased")
    for _ in range(2):
        if n.pool("import", *whole, "--history", "stopped.json", *committee, *second, dir="reef", show=True).returncode == 0:
            break
        n.await_epoch(n.epoch() + 5)
    else:
        return "the second pool has the claim, and cannot import the key"
    if not n.votes(key, 60):
        return "the key does not attest for the second pool"


main(script)
