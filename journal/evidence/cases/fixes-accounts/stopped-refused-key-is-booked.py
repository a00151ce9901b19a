#!/usr/bin/env python3
"""The members refuse an imported key as live elsewhere, and its owner takes it back with `pool stop`, as the status advises.
A later report must not count it. --control leaves the stop out."""
from lib import *


def test(w):
    w.found()
    key, keystore = w.keystore()
    w.run("devnet", "deposit", "--chain", w.address, key, "--wait")
    w.lab("elsewhere", {"pubkey": key, "live": True})
    w.pool("import", *keystore, "--no-history", "--customer", "acme", *GUARDIAN, check=False)
    until("the refusal", lambda: re.search("live elsewhere", w.run("splitkey", "pool", "status", "--dir", "pool", check=False).stdout, re.I), pause=1)
    first = w.epoch() + 4
    last = first + 3
    w.await_epoch(last + 1)
    if not CONTROL:
        w.pool("stop", *keystore, "--export", "history.json", "--yes", *GUARDIAN, check=False)  # it stops the key, and then warns of the other client
    report = whole(w.final_report(first, last, "operator"))
    figures = report["total"]["figures"]
    say("gaps:", report["gaps"], "by operator:", totals(report, "operator"))
    if w.lab("validators")["validators"][0]["attestations"]["landed"]:
        raise SetupFailed("the pool has signed for the key")
    if any(int(v) for v in figures.values()):
        return "the pool never signed for the key, but its accounts have %s attestations and %s gwei for it" % (
            figures["attestations_due"], figures["total_gwei"])


main(test)
