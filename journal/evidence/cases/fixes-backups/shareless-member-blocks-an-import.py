#!/usr/bin/env python3
"""Three members back up just after an import, as their status asks. Dave's backup is from before it. The key attests.
All four are then rebuilt from their backups, and run. --control: dave's backup is from after the import too.
--dave-stays: dave is not rebuilt. --other-key: his backup has a share of another key.
--cure: the pool then makes a new key with the same members."""
from lib import *


def script(n):
    n.chain(0)
    n.found(FOUR)
    if "--other-key" in sys.argv:
        n.create(1, wait=False)
    n.cli("dave", "backup", "dave.backup", must=True)
    key = n.keystore("keystore.json")
    n.run("devnet", "deposit", "--chain", n.address, key, must=True)
    first = n.epoch() + 22  # leaves time for the backups before the check ends
    n.pool("import", "keystore.json", "--keystore-password-file", "password", "--no-history", "--first-epoch", first, *G, must=True)
    for name in FOUR if CONTROL else FOUR[:3]:
        n.cli(name, "backup", name + ".backup", must=True)
    need(n.epoch() < first, "too slow for the check")
    need(n.votes(key, 90), "the key does not attest")
    say("alice's concerns:", n.concerns("alice"))
    n.await_epoch(n.epoch() + 3)
    lost = FOUR[:3] if "--dave-stays" in sys.argv else FOUR
    n.kill(*lost)
    for name in lost:
        n.restore(name)
    say("restored in epoch", n.epoch())
    if "--cure" in sys.argv:
        need(not n.votes(key, 20), "nothing to cure")
        n.create(1, wait=False)
    if not n.votes(key, 50):
        n.cli("alice", "status", show=True), n.cli("dave", "status", show=True)
        n.pool("status", show=True), n.pool("resume", *G, show=True), n.pool("refresh", "--all", *G, show=True)
        n.pool("exit", key, "--save", "exits.json", *G, show=True)
        say(*[l for l in open("alice.log") if "still waits" in l])
        if not n.votes(key, 10):
            return "three of four members have shares, all four run, and the key does not attest"


main(script)
