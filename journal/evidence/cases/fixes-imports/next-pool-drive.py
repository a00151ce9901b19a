#!/usr/bin/env python3
"""An imported key moves away from its first committee, and is later stopped. A second pool imports it at that first committee.
--one: only dave leaves. --control: the key does not move. --unserve, --down and --restored are faults at dave.
--more goes on with a move in the second pool."""
from lib import *

ONE = "--one" in sys.argv


def script(n):
    others = FOUR[:3] + ["erin"] if ONE else ["erin", "frank", "grace", "heidi"]
    names = sorted({*FOUR, *others})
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
    if not CONTROL:
        n.pool("move", key, "--to", ",".join(others), *G, must=True, show=True)
        need(within(60, lambda: "erased the shares" in open("dave.log").read()), "dave erases nothing")
        n.await_epoch(n.epoch() + 4)
    if "--unserve" in sys.argv:
        n.cli("dave", "serve", "--stop", "tidewell", show=True)
    if "--restored" in sys.argv:
        n.cli("dave", "backup", "dave.backup", must=True)
    if "--down" in sys.argv:
        n.kill("dave")
    n.pool("stop", *whole, "--export", "stopped.json", "--yes", *G, must=True, show=True)
    need(within(90, lambda: "all say that those shares are erased" in n.pool("status").stdout, 2), "the shares are not erased")
    if "--down" in sys.argv:
        n.start("dave")
    for _ in range(2):
        if n.pool("import", *whole, "--history", "stopped.json", *committee, *second, dir="reef", show=True).returncode == 0:
            break
        n.await_epoch(n.epoch() + 5)
    else:
        return "the second pool has the claim, and cannot import the key"
    if not n.votes(key, 60):
        return "the key does not attest for the second pool"
    if "--restored" in sys.argv:
        n.restore("dave")
        n.await_epoch(n.epoch() + 8)
        say(n.concerns("dave"))
        n.pool("refresh", "--all", *second, dir="reef", show=True)
        n.await_epoch(n.epoch() + 4)
        n.kill("alice")
        n.await_epoch(n.epoch() + 2)
        say("it attests beside a dead member:", n.votes(key), n.concerns("dave"))
        n.cli("dave", "backup", "dave.backup", show=True)
    if "--more" in sys.argv:
        n.pool("move", key, "--to", ",".join(others), *second, dir="reef", show=True)
        n.await_epoch(n.epoch() + 3)
        say("it attests after a move:", n.votes(key))
        n.pool("status", show=True), n.pool("status", dir="reef", show=True)
        n.pool("stop", *whole, "--export", "again.json", "--yes", *G, show=True)
        say({name: n.concerns(name) for name in names}, n.validators())


main(script)
